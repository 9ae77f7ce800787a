package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Draws scenarios like a finding's, for a build whose files, storage calls or timing differ. A
 * variant keeps the settings and the steps. It may have another seed, and has each fault at a call
 * of this build that resembles the recorded one.
 */
public final class ScenarioVariants {
  /** Calls that change the disk, on each side of the drawn one. */
  private static final int MAX_SHIFT = 8;

  private static final int MIN_VARIANT_COUNT = 16;
  private static final int MAX_VARIANT_COUNT = 100;

  /** No draw starts after more runs than this, which allows eight draws of two faults. */
  private static final int MAX_REDRAW_RUN_COUNT = 14;

  /** Events, plus one for every 500 snapshot bytes, that a variant may execute on average. */
  private static final long MEAN_WORK = 10_000;

  /** A variant, and the runs that drawing it took. */
  public record Draw(Scenario scenario, int runCount) {}

  private final int minVariantCount;
  private final int maxVariantCount;
  private final RecordedScenario recorded;
  private final RandomStream random;
  private final boolean movesFaults;

  private int variantCount;
  private int passedCount;
  private int drawRunCount;
  private long work;

  ScenarioVariants(RecordedScenario recorded, int maxVariantCount) {
    this(recorded, MIN_VARIANT_COUNT, maxVariantCount, 0, /* movesFaults= */ true);
  }

  /** The positive stream indexes belong to {@link #drawScenario}. */
  ScenarioVariants(RecordedScenario recorded, RerunPart part) {
    this(
        recorded,
        part.countRuns(MIN_VARIANT_COUNT),
        part.countRuns(MAX_VARIANT_COUNT),
        -part.index(),
        /* movesFaults= */ true);
  }

  private ScenarioVariants(
      RecordedScenario recorded,
      int minVariantCount,
      int maxVariantCount,
      long streamIndex,
      boolean movesFaults) {
    this.movesFaults = movesFaults;
    this.recorded = recorded;
    this.minVariantCount = minVariantCount;
    this.maxVariantCount = maxVariantCount;
    random = new RandomStream(0, "variants", streamIndex);
  }

  /** Returns variants that differ from {@code recorded} only in their seed. */
  static ScenarioVariants createReseeded(RecordedScenario recorded) {
    return new ScenarioVariants(recorded, 1, MAX_VARIANT_COUNT, 0, /* movesFaults= */ false);
  }

  /**
   * Returns variant {@code number} of {@code finding}. On another build it has the same seed, and
   * its faults are at the calls of that build.
   */
  public static Draw drawScenario(Build build, CampaignConfig finding, long number) {
    RecordedScenario recorded = new RecordedScenario(build, finding, "variant");
    ScenarioVariants variants =
        new ScenarioVariants(recorded, 1, 1, number + 1, /* movesFaults= */ true);
    Schedule schedule = runWatched(variants::drawVariant);
    return new Draw(variants.createVariant(schedule), variants.drawRunCount);
  }

  /** Another seed changes what the fault steps reach, as an added fault does. */
  private Scenario createVariant(Schedule schedule) {
    return recorded.createScenario(schedule).withOptionalFaults(index -> true);
  }

  /** Runs variants until one satisfies {@code condition}, and returns whether one does. */
  boolean runUntil(BiPredicate<Schedule, RunOutcome> condition) {
    while (variantCount
        < (work < MEAN_WORK * maxVariantCount ? maxVariantCount : minVariantCount)) {
      drawRunCount = 0;
      Schedule schedule = runWatched(this::drawVariant);
      Scenario variant = createVariant(schedule);
      RunOutcome outcome = runWatched(() -> recorded.runScenario(variant));
      variantCount++;
      if (runWatched(() -> condition.test(schedule, outcome))) {
        return true;
      }
      passedCount += outcome.verdict() == Verdict.PASS ? 1 : 0;
      work += (drawRunCount + 1) * measureWork(variant, outcome.statistics());
    }
    return false;
  }

  /** Returns whether the variants so far suffice for a scenario with expensive runs. */
  boolean hasMinimumCount() {
    return variantCount >= minVariantCount;
  }

  int getVariantCount() {
    return variantCount;
  }

  int getPassedCount() {
    return passedCount;
  }

  private static <T> T runWatched(Supplier<T> run) {
    return WatchedTask.callWatched("a variant of a finding's scenario", run);
  }

  private static long measureWork(Scenario scenario, RunStatistics statistics) {
    return statistics.getEventCount()
        + (statistics.getSavedSnapshotCount() + statistics.getRestoreCount())
            * scenario.settings().getLong(ClusterSettings.SNAPSHOT_BYTES)
            / 500;
  }

  /**
   * Runs once for each fault, because a fault changes the calls that follow it. A variant that has
   * no call left for a fault would test nothing, so it is drawn again.
   */
  private Schedule drawVariant() {
    if (!movesFaults) {
      // Short seeds are easy to copy into the script.
      return Schedule.createFresh(0, variantCount + 1).withFaults(recorded.getSchedule().faults());
    }
    Scenario original = recorded.createScenario(recorded.getSchedule());
    long seed =
        !original.faults().isEmpty() && random.drawPercent(30)
            ? original.seed()
            : random.nextLong();
    List<Fault> faults = new ArrayList<>();
    for (Fault fault : original.faults()) {
      drawRunCount++;
      Scenario earlierFaults = original.withSeedAndFaults(seed, faults);
      IoFault error = fault.effect().kind().getIoFault();
      List<RecordedScenario.Point> points =
          recorded.listPoints(earlierFaults, fault.address()).stream()
              .filter(RecordedScenario.Point::followsAllFaults)
              .filter(point -> error == null || error.isApplicableTo(point.address().call()))
              .toList();
      if (points.isEmpty() && !faults.isEmpty() && drawRunCount <= MAX_REDRAW_RUN_COUNT) {
        return drawVariant();
      }
      faults.add(points.isEmpty() ? fault : drawFault(points, fault));
    }
    return Schedule.createFresh(0, seed).withFaults(faults);
  }

  private Fault drawFault(List<RecordedScenario.Point> points, Fault fault) {
    FaultEffect effect = fault.effect();
    int index = drawIndex(points, fault.address());
    if (effect.kind() == FaultKind.PROCESS_KILL
        && fault.address().call() == CallKind.WRITE
        && random.drawPercent(30)) {
      // A build that joins two writes needs a power loss after them to leave only the first.
      effect =
          new FaultEffect(FaultKind.POWER_LOSS, effect.loss(), effect.downtime(), effect.peers());
      index++;
    } else if (random.drawPercent(25)) {
      index += random.nextInt(-MAX_SHIFT, MAX_SHIFT + 1);
    }
    List<Fault> choices =
        points.get(Math.max(0, Math.min(index, points.size() - 1))).listFaults(effect);
    return random.nextBoolean() ? choices.get(0) : random.drawElement(choices);
  }

  private int drawIndex(List<RecordedScenario.Point> points, CallAddress expected) {
    List<CallAddress> addresses = points.stream().map(RecordedScenario.Point::address).toList();
    CallAddress site = drawSite(addresses, expected);
    List<Integer> indexes =
        IntStream.range(0, addresses.size())
            .filter(index -> addresses.get(index).withOccurrence(1).equals(site))
            .boxed()
            .toList();
    return random.nextBoolean()
        ? indexes.get(Math.min(expected.occurrence(), indexes.size()) - 1)
        : random.drawElement(indexes);
  }

  /** Draws the first call of a site, with a probability in proportion to its similarity. */
  private CallAddress drawSite(List<CallAddress> addresses, CallAddress expected) {
    CallAddress drawn = expected;
    double totalSimilarity = 0;
    for (CallAddress site :
        addresses.stream().map(address -> address.withOccurrence(1)).distinct().toList()) {
      double similarity = measureSimilarity(site, expected);
      totalSimilarity += similarity;
      drawn = random.nextDouble() * totalSimilarity < similarity ? site : drawn;
    }
    return drawn;
  }

  private static double measureSimilarity(CallAddress site, CallAddress expected) {
    double otherCall = isSync(site) && isSync(expected) ? 0.3 : 0.02;
    return (site.incarnation() == expected.incarnation() ? 1 : 0.01)
        * (site.phase() == expected.phase() ? 1 : 0.05)
        * (CallAddress.hashRole(site.role()) == CallAddress.hashRole(expected.role()) ? 1 : 0.02)
        * (site.call() == expected.call() ? 1 : otherCall);
  }

  private static boolean isSync(CallAddress address) {
    return address.call() == CallKind.SYNC || address.call() == CallKind.DATA_SYNC;
  }
}
