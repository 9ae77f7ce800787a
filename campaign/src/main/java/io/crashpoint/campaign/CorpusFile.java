package io.crashpoint.campaign;

import io.crashpoint.explorer.plan.Corpus;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The file in which a campaign leaves its {@link Corpus} to the next: a header with the version,
 * and one seed a line.
 */
final class CorpusFile {
  static final String NAME = "corpus.txt";
  private static final String HEADER = "crashpoint corpus, version 1";

  private CorpusFile() {}

  static String formatSeeds(List<String> seeds) {
    return Stream.concat(Stream.of(HEADER), seeds.stream())
        .collect(Collectors.joining("\n", "", "\n"));
  }

  /**
   * Returns {@code config} with the seeds in {@code baselineDirectory} that suit {@code factory},
   * for at most half of its runs. A campaign can find a corpus again, so it needs no such file, and
   * skips the seeds of another release or profile.
   */
  static CampaignConfig addCorpus(
      CampaignConfig config, Path baselineDirectory, ScenarioFactory factory) throws IOException {
    Path file = baselineDirectory.resolve(NAME);
    if (config.getStrategy() != Strategy.RECOVERED_STATE || !Files.isRegularFile(file)) {
      return config;
    }
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return config.withCorpus(
          lines
              .map(String::strip)
              .filter(seed -> isUsable(seed, factory))
              .limit(Math.min(Corpus.MAX_SEED_COUNT, config.getLong(Option.RUNS) / 2))
              .toList());
    }
  }

  private static boolean isUsable(String seed, ScenarioFactory factory) {
    try {
      return factory.getSchedule(SeedToken.parse(seed)).reduction() == null;
    } catch (ConfigException exception) {
      return false;
    }
  }
}
