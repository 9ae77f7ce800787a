package io.crashpoint.campaign.finding;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.campaign.output.FileManifest;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.setting.ValueType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A finding file of an earlier campaign, already read, so that any machine can rerun it.
 *
 * @param group the id of its group in the baseline; else {@code id}
 * @param saved whether saved_findings lists it; otherwise it is the baseline's
 */
public record FindingFile(String path, String id, String group, String text, boolean saved) {
  public CampaignConfig parseConfig() {
    return ConfigReader.parse(path, text);
  }

  /** Returns this finding with the status not-reproduced, for the reason {@code detail}. */
  public EarlierFinding createUnreproduced(String detail) {
    Map<String, String> header = parseConfig().finding();
    return new EarlierFinding(
        id,
        group,
        header.getOrDefault("title", header.getOrDefault("message", "")),
        header.getOrDefault("signature", ""),
        FindingStatus.NOT_REPRODUCED,
        detail,
        List.of(id),
        saved ? null : text,
        /* faultMissed= */ false);
  }

  /**
   * Reads the findings that the summary in the output directory {@code baseline} lists, and its
   * earlier findings that are not fixed, unless the user has deleted their files. A null {@code
   * target} accepts the baseline of any target.
   */
  static List<FindingFile> readBaseline(Path baseline, @Nullable String target) {
    Path summaryFile = FileManifest.locateFile(baseline, "summary.json");
    JsonNode summary;
    try {
      summary = new ObjectMapper().readTree(Files.readString(summaryFile));
    } catch (IOException exception) {
      throw new ConfigException(
          "--baseline: expected the output directory of a finished campaign, but cannot read "
              + summaryFile
              + ": "
              + exception
              + (Files.exists(baseline.resolve("previous"))
                  ? "; the campaign before it is in " + baseline.resolve("previous")
                  : ""));
    }
    if (summary.path("version").asInt() != SummaryWriter.FORMAT_VERSION
        || !summary.path("findings").isArray()) {
      throw new ConfigException(
          "--baseline: "
              + summaryFile
              + " is not a summary of version "
              + SummaryWriter.FORMAT_VERSION
              + " with a list of findings");
    }
    if (target != null && !TargetBundle.isSameTarget(summary.path("target").asText(), target)) {
      throw new ConfigException(
          "--baseline: "
              + baseline
              + " checked target '"
              + summary.path("target").asText()
              + "', not '"
              + target
              + "'");
    }
    if (summary.has("against")) {
      throw new ConfigException(
          "--baseline: "
              + baseline
              + " is the output of --against, which omits findings of its own baseline; use that of a night");
    }
    Stream<JsonNode> carried =
        summary
            .path("earlier_findings")
            .valueStream()
            .filter(
                finding ->
                    !finding
                        .path("status")
                        .asText()
                        .equals(ValueType.formatName(FindingStatus.FIXED)))
            .filter(finding -> Files.exists(locateFile(baseline, finding)));
    Map<Path, FindingFile> findingsByPath = new LinkedHashMap<>();
    Stream.concat(summary.path("findings").valueStream(), carried)
        .forEach(
            finding ->
                findingsByPath.computeIfAbsent(
                    locateFile(baseline, finding),
                    file -> readFile(file, finding.path("group").textValue(), false)));
    // Several findings of release 0.4.0 have one id if they differ only in a node's name.
    Set<String> ids = new HashSet<>();
    return findingsByPath.values().stream().filter(file -> ids.add(file.id())).toList();
  }

  private static Path locateFile(Path baseline, JsonNode finding) {
    return baseline.resolve("findings").resolve(finding.path("id").asText() + ".yaml");
  }

  /**
   * Reads the finding file {@code path}, or every file in the directory {@code path} and its
   * subdirectories. The extension does not select files, because a misspelt one would silently
   * remove a finding from the gate.
   */
  public static List<FindingFile> readSaved(Path path) throws IOException {
    return listSavedFiles(path).stream().map(file -> readFile(file, null, true)).toList();
  }

  /** Returns the files that {@link #readSaved} reads for {@code path}. */
  public static List<Path> listSavedFiles(Path path) throws IOException {
    List<Path> files = Files.isDirectory(path) ? listFindingFiles(path) : List.of(path);
    if (files.isEmpty()) {
      throw new ConfigException(
          "saved_findings: the directory "
              + path
              + " holds no finding file; add one, or remove the directory from saved_findings");
    }
    return files;
  }

  private static List<Path> listFindingFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      return paths
          .filter(file -> !Files.isDirectory(file) && !isIgnored(directory.relativize(file)))
          .sorted()
          .toList();
    } catch (UncheckedIOException exception) {
      throw new ConfigException(
          "saved_findings: cannot list " + directory + ": " + exception.getCause());
    }
  }

  /** Documentation, and the hidden files of editors and version control, are not findings. */
  private static boolean isIgnored(Path relativePath) {
    return relativePath.getFileName().toString().matches("(?i)readme(\\..*)?|.*\\.md")
        || StreamSupport.stream(relativePath.spliterator(), false)
            .anyMatch(name -> name.toString().startsWith("."));
  }

  private static FindingFile readFile(Path file, @Nullable String group, boolean saved) {
    CampaignConfig config = ConfigReader.read(file);
    String id = config.finding().get("id");
    if (id == null || !config.isSingleScenario()) {
      throw new ConfigException(
          file + ": expected a finding file, with finding.id and one scenario");
    }
    return new FindingFile(
        file.toString(), id, Objects.requireNonNullElse(group, id), config.text(), saved);
  }
}
