package io.crashpoint.campaign.corpus;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.plan.Corpus;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.explorer.plan.TaskPlanner;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.coverage.LibraryLines;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** A gate has at least so many samples, unless it has fewer variants. */
  private static final long GATE_SAMPLE_COUNT = 100;

  private static final long GATE_VARIANT_DIVISOR = 4;

  /** A gate's samples end after this much work, which takes about 20 seconds. */
  private static final long MAX_GATE_SAMPLE_WORK = 30_000_000;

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
      CampaignConfig config,
      Path baselineDirectory,
      TargetBundle bundle,
      ScenarioFactory factory,
      Duration sampleTimeout)
      throws IOException {
    if (config.getStrategy() != Strategy.RECOVERED_STATE) {
      return config;
    }
    List<String> seeds = readSeeds(baselineDirectory, factory);
    List<Schedule> samples =
        selectSamples(parseSeeds(seeds), getRequiredRunCount(config) / RUNS_PER_SAMPLE);
    Stream<String> variants =
        ChangedCode.chooseVariants(
                bundle,
                ChangedCode.readHashes(baselineDirectory),
                factory,
                samples,
                Long.MAX_VALUE,
                sampleTimeout)
            .stream()
            .map(factory::formatSeed);
    return setCorpus(config, seeds.stream(), variants);
  }

  /**
   * Returns {@code config} with a first quarter of runs that execute the lines which {@code
   * oldBundle} lacks, and then the seeds in {@code baselineDirectory}, unless that is null.
   */
  public static CampaignConfig addGateCorpus(
      CampaignConfig config,
      @Nullable Path baselineDirectory,
      Build build,
      TargetBundle oldBundle,
      Duration sampleTimeout)
      throws IOException {
    if (config.getStrategy() != Strategy.RECOVERED_STATE) {
      return config;
    }
    ScenarioFactory factory = build.createFactory(config);
    List<String> seeds =
        baselineDirectory == null ? List.of() : readSeeds(baselineDirectory, factory);
    long variantCount = config.getLong(Option.RUNS) / GATE_VARIANT_DIVISOR;
    List<Schedule> samples =
        selectSamples(
            Stream.concat(parseSeeds(seeds), listFirstSchedules(config).stream()),
            Math.max(
                getRequiredRunCount(config) / RUNS_PER_SAMPLE,
                Math.min(variantCount, GATE_SAMPLE_COUNT)));
    Stream<String> variants =
        ChangedCode.chooseVariants(
                build.bundle(),
                LibraryLines.hashLines(oldBundle.libraryJars()),
                factory,
                samples,
                MAX_GATE_SAMPLE_WORK,
                sampleTimeout)
            .stream()
            .limit(variantCount)
            .map(factory::formatSeed);
    return setCorpus(config, variants, seeds.stream());
  }

  /** Returns the small generated runs with which a campaign without a corpus starts. */
  private static List<Schedule> listFirstSchedules(CampaignConfig config) {
    List<Schedule> schedules = new ArrayList<>();
    CampaignConfig counted = config.withOption(Option.RUNS, MAX_SAMPLE_COUNT);
    for (SearchTask task : new SearchPlan().startSearch(counted)) {
      for (TaskPlanner planner = new TaskPlanner(counted, task); planner.hasNextRun(); ) {
        Schedule schedule = planner.planNextRun().schedule();
        Profile profile = config.profiles().get(schedule.profileIndex());
        if (profile.isGenerated() && !profile.isFullSize() && !schedule.scaled()) {
          schedules.add(schedule);
        }
      }
    }
    return schedules;
  }

  private static CampaignConfig setCorpus(
      CampaignConfig config, Stream<String> firstSeeds, Stream<String> laterSeeds) {
    return config.withCorpus(
        Stream.concat(firstSeeds, laterSeeds).limit(config.getLong(Option.RUNS) / 2).toList());
  }

  private static long getRequiredRunCount(CampaignConfig config) {
    return config.getLong(config.isOpenEnded() ? Option.MIN_RUNS : Option.RUNS);
  }

  private static Stream<Schedule> parseSeeds(List<String> seeds) {
    return seeds.stream().map(seed -> SeedToken.parse(seed).schedule());
  }

  private static List<Schedule> selectSamples(Stream<Schedule> schedules, long sampleCount) {
    return schedules
        .map(schedule -> schedule.createTimingVariant(0))
        .distinct()
        .limit(Math.min(MAX_SAMPLE_COUNT, sampleCount))
        .toList();
  }

  private static List<String> readSeeds(Path baselineDirectory, ScenarioFactory factory)
      throws IOException {
    Path file = baselineDirectory.resolve(NAME);
    if (!Files.isRegularFile(file)) {
      return List.of();
    }
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return lines
          .map(String::strip)
          .filter(seed -> isUsable(seed, factory))
          .limit(Corpus.MAX_SEED_COUNT)
          .toList();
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
