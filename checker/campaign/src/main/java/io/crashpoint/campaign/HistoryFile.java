package io.crashpoint.campaign;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.report.Formats;
import io.crashpoint.report.Tracking;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.KnownBug;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.task.history.FindingFacts;
import io.crashpoint.task.history.FindingHistory;
import io.crashpoint.task.history.History;
import io.crashpoint.task.history.Night;
import io.crashpoint.task.history.NightFindings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The file in which a campaign leaves the history of all earlier ones to the next. */
final class HistoryFile {
  static final String NAME = "history.json";
  private static final int FORMAT_VERSION = 1;

  private record Content(
      int version,
      List<Night> nights,
      List<FindingHistory> findings,
      List<Tracking.FixedFile> fixedFiles) {}

  /** Permits the one null in a {@link FindingHistory}. */
  private interface NullableFixed {
    @JsonSetter(nulls = Nulls.SET)
    @Nullable Night fixed();
  }

  /** Permits the one null in {@link FindingFacts}. */
  private interface NullableSettings {
    @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL)
    @Nullable List<String> settings();
  }

  private HistoryFile() {}

  /**
   * Builds the tree itself, since a short campaign should not pay for starting an object mapper.
   */
  static String formatHistory(History history, List<Tracking.FixedFile> fixedFiles) {
    ObjectNode root = JsonNodeFactory.instance.objectNode().put("version", FORMAT_VERSION);
    ArrayNode nights = root.putArray("nights");
    history.nights().forEach(night -> nights.add(formatNight(night)));
    ArrayNode findings = root.putArray("findings");
    for (FindingHistory finding : history.findings()) {
      ObjectNode object = findings.addObject();
      writeFacts(object.putObject("facts"), finding.facts());
      object.set("first", formatNight(finding.first()));
      object.set("last", formatNight(finding.last()));
      object.set("fixed", finding.fixed() == null ? null : formatNight(finding.fixed()));
      ObjectNode counts = object.putObject("run_counts");
      finding.runCounts().forEach((number, count) -> counts.put(number.toString(), count));
    }
    ArrayNode files = root.putArray("fixed_files");
    fixedFiles.forEach(file -> files.addObject().put("id", file.id()).put("text", file.text()));
    return Formats.formatJson(root, false) + "\n";
  }

  private static ObjectNode formatNight(Night night) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("number", night.number())
        .put("date", night.date())
        .put("build", night.build())
        .put("run_count", night.runCount());
  }

  private static void writeFacts(ObjectNode object, FindingFacts facts) {
    object
        .put("id", facts.id())
        .put("signature", facts.signature())
        .put("title", facts.title())
        .put("severity", facts.severity())
        .put("owner", facts.owner())
        .put("ticket", facts.ticket());
    facts.profiles().forEach(object.putArray("profiles")::add);
    object.putNull("settings");
    if (facts.settings() != null) {
      facts.settings().forEach(object.putArray("settings")::add);
    }
  }

  /**
   * Reads the history in the output directory {@code baseline}. Without that file, as from release
   * 0.4.0, it starts with the campaign in summary.json.
   */
  static Tracking readTracking(Path baseline, List<KnownBug> bugs) throws IOException {
    ObjectMapper mapper =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .addMixIn(FindingHistory.class, NullableFixed.class)
            .addMixIn(FindingFacts.class, NullableSettings.class)
            .build();
    Path file = baseline.resolve(NAME);
    if (!Files.exists(file)) {
      JsonNode summary = mapper.readTree(OutputDirectory.locateSummary(baseline).toFile());
      return new Tracking(History.EMPTY.addNight(convertSummary(summary)), List.of(), bugs);
    }
    try {
      JsonNode root = mapper.readTree(file.toFile());
      if (root.path("version").asInt() != FORMAT_VERSION) {
        throw createError(
            file,
            "expected version " + FORMAT_VERSION + ", but found '" + root.path("version") + "'");
      }
      Content content = mapper.treeToValue(root, Content.class);
      checkContent(file, content);
      return new Tracking(
          new History(content.nights(), content.findings()), content.fixedFiles(), bugs);
    } catch (JsonProcessingException exception) {
      throw createError(file, String.valueOf(exception.getOriginalMessage()));
    }
  }

  /** Refuses what the next night would drop or misnumber. */
  private static void checkContent(Path file, Content content) {
    long lastNumber = 0;
    for (Night night : content.nights()) {
      if (night.number() <= lastNumber) {
        throw createError(
            file,
            "expected a night with a number above " + lastNumber + ", but found " + night.number());
      }
      lastNumber = night.number();
    }
    Set<String> ids = new HashSet<>();
    for (FindingHistory finding : content.findings()) {
      String id = finding.facts().id();
      if (!ids.add(id)) {
        throw createError(file, "the finding " + id + " is listed twice");
      }
      if (finding.last().number() > lastNumber) {
        throw createError(
            file,
            "the finding "
                + id
                + " has the night "
                + finding.last().number()
                + ", but the nights end at "
                + lastNumber);
      }
    }
  }

  private static ConfigException createError(Path file, String problem) {
    return new ConfigException(
        "--baseline: cannot read "
            + file
            + ": "
            + problem
            + "; restore the file, or delete it to start a new history");
  }

  private static NightFindings convertSummary(JsonNode summary) {
    List<NightFindings.Occurrence> occurrences = new ArrayList<>();
    for (JsonNode finding : summary.path("findings")) {
      String signature = Signatures.normalizeSignature(finding.path("signature").asText());
      String id =
          signature.isEmpty() ? finding.path("id").asText() : Signatures.computeId(signature);
      List<String> profiles = finding.path("profiles").valueStream().map(JsonNode::asText).toList();
      boolean rerun =
          profiles.stream().anyMatch(name -> name.startsWith(FindingRerun.PROFILE_PREFIX));
      FindingFacts facts =
          new FindingFacts(
              id,
              signature,
              finding.path("title").asText(),
              finding.path("severity").asText(),
              rerun ? List.of() : profiles,
              null,
              "",
              "");
      occurrences.add(
          new NightFindings.Occurrence(facts, id, rerun ? 0 : finding.path("run_count").asLong()));
    }
    return new NightFindings(
        "",
        summary.path("build").asText(),
        summary.at("/runs/completed").asLong(),
        occurrences,
        List.of());
  }
}
