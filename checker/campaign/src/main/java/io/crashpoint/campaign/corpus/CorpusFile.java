package io.crashpoint.campaign.corpus;

import io.crashpoint.explorer.plan.Corpus;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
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
public final class CorpusFile {
  public static final String NAME = "corpus.txt";
  private static final String HEADER = "crashpoint corpus, version 1";

  /** The samples of {@link ChangedCode} run on one thread, so there is one for this many runs. */
  private static final long RUNS_PER_SAMPLE = 100;

  private static final long MAX_SAMPLE_COUNT = 1_000;

  private CorpusFile() {}

  public static String formatSeeds(List<String> seeds) {
    return Stream.concat(Stream.of(HEADER), seeds.stream())
        .collect(Collectors.joining("\n", "", "\n"));
  }

  /**
   * Returns {@code config} with the seeds in {@code baselineDirectory} that suit {@code factory},
   * and then their variants for changed code, for at most half of its runs. A campaign can find a
   * corpus again, so it needs no such file, and skips the seeds of another release or profile.
   */
  public static CampaignConfig addCorpus(
      CampaignConfig config, Path baselineDirectory, TargetBundle bundle, ScenarioFactory factory)
      throws IOException {
    Path file = baselineDirectory.resolve(NAME);
    if (config.getStrategy() != Strategy.RECOVERED_STATE || !Files.isRegularFile(file)) {
      return config;
    }
    List<String> seeds;
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      seeds =
          lines
              .map(String::strip)
              .filter(seed -> isUsable(seed, factory))
              .limit(Corpus.MAX_SEED_COUNT)
              .toList();
    }
    long requiredRunCount = config.getLong(config.isOpenEnded() ? Option.MIN_RUNS : Option.RUNS);
    List<Schedule> samples =
        seeds.stream()
            .map(seed -> SeedToken.parse(seed).schedule().createTimingVariant(0))
            .distinct()
            .limit(Math.min(MAX_SAMPLE_COUNT, requiredRunCount / RUNS_PER_SAMPLE))
            .toList();
    Stream<String> variants =
        ChangedCode.chooseVariants(bundle, baselineDirectory, factory, samples).stream()
            .map(factory::formatSeed);
    return config.withCorpus(
        Stream.concat(seeds.stream(), variants).limit(config.getLong(Option.RUNS) / 2).toList());
  }

  private static boolean isUsable(String seed, ScenarioFactory factory) {
    try {
      return factory.getSchedule(SeedToken.parse(seed)).reduction() == null;
    } catch (ConfigException exception) {
      return false;
    }
  }
}
