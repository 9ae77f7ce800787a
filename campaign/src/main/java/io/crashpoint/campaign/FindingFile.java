package io.crashpoint.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A finding file of an earlier campaign, already read, so that its directory may be reused. */
record FindingFile(Path path, String id, CampaignConfig config) {
  /** Reads the findings that the summary in the output directory {@code baseline} lists. */
  static List<FindingFile> readBaseline(Path baseline, String target) {
    Path summaryFile = baseline.resolve(OutputDirectory.SUMMARY);
    JsonNode summary;
    try {
      summary = new ObjectMapper().readTree(Files.readString(summaryFile));
    } catch (IOException exception) {
      throw new ConfigException(
          "--baseline: expected the output directory of a finished campaign, but cannot read "
              + summaryFile
              + ": "
              + exception
              + (Files.exists(baseline.resolve(OutputDirectory.PREVIOUS))
                  ? "; the campaign before it is in " + baseline.resolve(OutputDirectory.PREVIOUS)
                  : ""));
    }
    if (summary.path("version").asInt() != SummaryWriter.FORMAT_VERSION
        || !summary.path("findings").isArray()) {
      throw new ConfigException(
          "--baseline: "
              + summaryFile
              + " is not a summary of version "
              + SummaryWriter.FORMAT_VERSION);
    }
    if (!summary.path("target").asText().equals(target)) {
      throw new ConfigException(
          "--baseline: "
              + baseline
              + " checked target '"
              + summary.path("target").asText()
              + "', not '"
              + target
              + "'");
    }
    return summary
        .path("findings")
        .valueStream()
        .map(
            finding ->
                readFile(
                    OutputDirectory.locateFindings(baseline)
                        .resolve(finding.path("id").asText() + ".yaml")))
        .toList();
  }

  /** Reads the finding file {@code path}, or each YAML file in the directory {@code path}. */
  static List<FindingFile> readSaved(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(readFile(path));
    }
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> file.getFileName().toString().matches("(?i)[^.].*\\.ya?ml"))
          .sorted()
          .map(FindingFile::readFile)
          .toList();
    }
  }

  private static FindingFile readFile(Path file) {
    CampaignConfig config = ConfigReader.read(file);
    String id = config.finding().get("id");
    if (id == null || !config.isSingleScenario()) {
      throw new ConfigException(
          file + ": expected a finding file, with finding.id and one scenario");
    }
    return new FindingFile(file, id, config);
  }
}
