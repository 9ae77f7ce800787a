package io.crashpoint.explorer;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.LossKind;
import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.Option;
import io.crashpoint.simulator.config.Profile;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.engine.InjectedFault;
import io.crashpoint.simulator.loading.LoadedTarget;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.FaultKind;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.simulator.scenario.Scenario;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects crash points by recovered state. After the run it spends a probe budget on the captured
 * contexts, coarsest novelty first, and reports each recovered state with a new signature. One
 * skipped point is probed as an audit.
 */
final class GuidedSurvey extends Survey {
  /**
   * The budget at each context level, in halves of search.probes: coarse novelty soon dries up, so
   * it may cost more.
   */
  private static final int[] LEVEL_BUDGET_HALVES = {6, 4, 2, 1};

  /** Snapshot bytes that the probes of one run may load. */
  private static final long PROBE_BYTE_BUDGET = 40_000_000;

  /** Snapshots above this size make a guided I/O error or an audit too costly. */
  private static final long SMALL_SNAPSHOT_BYTES = 1 << 20;

  private final RunTask task;
  private final DiskModel model;
  private final LongPredicate knownBefore;
  private final Prober prober;
  private final RandomStream random;
  private final @Nullable ContextFilter filter;
  private final IoErrorSurvey ioErrors;
  private final boolean proposeErrors;
  private final boolean logicalSignatures;
  private final long probeBudget;
  private final long maxRecoveryCount;
  private final long sampleSize;
  private final Set<Long> probedKeys = new LinkedHashSet<>();
  private final Set<Long> foundSignatures = new HashSet<>();
  private final Set<CallAddress> probedAddresses = new HashSet<>();
  private final List<Discovery> discoveries = new ArrayList<>();
  private final List<Candidate> uniformSample = new ArrayList<>();
  private long skippedCount;
  private @Nullable Fault violatingFault;

  GuidedSurvey(
      LoadedTarget target,
      CampaignConfig config,
      RunTask task,
      Scenario scenario,
      LongPredicate knownBefore) {
    this.task = task;
    this.knownBefore = knownBefore;
    model = scenario.settings().getDiskModel();
    prober = new Prober(target, scenario, config.isEnabled(Option.EXACT_SKIPS));
    random = new RandomStream(scenario.seed(), "survey", task.runId());
    logicalSignatures = config.isEnabled(Option.SIGNATURE);
    long snapshotBytes = scenario.settings().getLong(Setting.SNAPSHOT_BYTES);
    boolean small = snapshotBytes <= SMALL_SNAPSHOT_BYTES;
    probeBudget = config.getLong(Option.PROBES);
    maxRecoveryCount = Math.max(1, PROBE_BYTE_BUDGET / (snapshotBytes + 1));
    boolean contexts = config.isEnabled(Option.CONTEXTS);
    filter =
        contexts
            ? new ContextFilter(task, knownBefore, 2L * model.ordinal() + (small ? 0 : 1))
            : null;
    sampleSize = Math.min(probeBudget, contexts ? (small ? 1 : 0) : maxRecoveryCount);
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    boolean errorsEnabled =
        profile.choices().containsKey(Setting.IO_ERRORS)
            ? Collections.max(profile.getChoices(Setting.IO_ERRORS)) > 0
            : target.getTarget().getCapabilities().contains(Capability.IO_ERROR_HANDLING);
    proposeErrors =
        small
            && errorsEnabled
            && task.schedule().faults().size() < config.getInt(Option.MAX_FAULTS);
    ioErrors = new IoErrorSurvey(knownBefore, this::addIfNew, random);
  }

  @Override
  void surveyPoint(CrashPoint point) {
    if (model == DiskModel.CORRUPT && point.validator().getSavedIndex() == 0) {
      return; // A real crash here damages nothing, so a probe would disagree with it.
    }
    if (proposeErrors) {
      ioErrors.proposeErrors(point, getStepIndex());
    }
    // A crash before a read leaves the disk of the crash before the next mutation, with no more
    // promises.
    if (point.address().call().isMutation()) {
      boolean afterError = ioErrors.countCallAfterError(point.address());
      if (filter == null || !filter.capturePoint(point, getStepIndex(), afterError)) {
        sampleUniformly(point);
      }
    }
  }

  @Override
  public void onFault(InjectedFault fault) {
    super.onFault(fault);
    ioErrors.noteFault(fault);
  }

  /** Reservoir sampling of the points that the context filter skips. */
  private void sampleUniformly(CrashPoint point) {
    long slot = random.nextLong(++skippedCount);
    if (uniformSample.size() < sampleSize) {
      uniformSample.add(Candidate.capture(point, getStepIndex()));
    } else if (slot < sampleSize) {
      uniformSample.set((int) slot, Candidate.capture(point, getStepIndex()));
    }
  }

  @Override
  Report finishSurvey() {
    List<ContextFilter.Context> contexts = filter == null ? List.of() : filter.listContexts(random);
    for (int level = 0; level < ContextFilter.LEVEL_COUNT; level++) {
      long budget = Math.min(maxRecoveryCount, probeBudget * LEVEL_BUDGET_HALVES[level] / 2);
      // One new violation is enough for a run; further probes would only delay its report.
      for (int index = 0;
          index < contexts.size() && prober.getRecoveryCount() < budget && violatingFault == null;
          index++) {
        probeContext(contexts.get(index), level);
      }
    }
    long auditDifferenceCount = 0;
    for (Candidate candidate : uniformSample) {
      auditDifferenceCount +=
          probeCrash(candidate, random.drawElement(listCrashes(candidate.disk(), model))) ? 1 : 0;
    }
    ioErrors.findSurvivalKey(task).ifPresent(probedKeys::add);
    CrashPointCounts counts =
        new CrashPointCounts(
            0,
            probedAddresses.size(),
            prober.getRecoveryCount(),
            prober.getReuseCount(),
            uniformSample.size(),
            auditDifferenceCount);
    return new Report(
        counts,
        probedKeys.stream().mapToLong(Long::longValue).toArray(),
        discoveries,
        violatingFault,
        null);
  }

  /**
   * Probes {@code context} if it is new at {@code level}: at the coarsest level only the two
   * extreme losses, otherwise every crash.
   */
  private void probeContext(ContextFilter.Context context, int level) {
    long[] keys = context.keys();
    if (knownBefore.test(keys[level]) || probedKeys.contains(keys[level])) {
      return;
    }
    List<FaultEffect> effects = listCrashes(context.candidate().disk(), model);
    int effectCount = level == 0 ? Math.min(2, Math.max(1, effects.size() - 1)) : effects.size();
    int first = random.nextInt(effectCount);
    for (int index = 0;
        index < effectCount && prober.getRecoveryCount() < maxRecoveryCount;
        index++) {
      probeCrash(context.candidate(), effects.get((first + index) % effectCount));
    }
    Arrays.stream(keys, 0, level == 0 ? 1 : keys.length)
        .filter(knownBefore.negate())
        .forEach(probedKeys::add);
  }

  /** Returns whether the probe showed anything new. */
  private boolean probeCrash(Candidate candidate, FaultEffect effect) {
    probedAddresses.add(candidate.address());
    Prober.Probe probe = prober.probeCrash(candidate, effect);
    Fault fault = new Fault(candidate.address(), effect);
    if (probe.findingId().isEmpty()) {
      return addIfNew(
          new Discovery(computeSignatures(candidate, effect, probe), fault, candidate.stepIndex()));
    }
    long key = FindingId.computeKey(probe.findingId());
    if (knownBefore.test(key) || !foundSignatures.add(key)) {
      return false;
    }
    if (violatingFault == null) {
      violatingFault = fault;
    }
    // A run of its own reports it even if this run reports another.
    return discoveries.add(new Discovery(new long[0], fault, candidate.stepIndex()));
  }

  /**
   * The class says where the node crashed and what recovery had to repair; the signature adds the
   * recovered state, leftovers and peers.
   */
  private long[] computeSignatures(Candidate candidate, FaultEffect effect, Prober.Probe probe) {
    if (logicalSignatures) {
      return new long[] {probe.shape(), probe.shape()};
    }
    CallAddress address = candidate.address();
    // A write that survives in part leaves bytes past the end of what recovery accepts.
    long damage =
        effect.kind() == FaultKind.PROCESS_KILL
            ? 1
            : effect.loss().kind().compareTo(LossKind.DROP_WRITE) >= 0
                ? 2
                    + CrashContext.classifySize(
                        candidate.disk().listFiles().stream()
                            .mapToLong(FileSummary::unsyncedBytes)
                            .sum())
                : 0;
    long classKey =
        Digests.combine(
            probe.repairs(),
            ((long) address.role().hashCode() << 3 | address.phase().ordinal()) * 8 + damage);
    long state =
        Digests.combine(Digests.combine(probe.shape(), probe.leftovers()), candidate.peers());
    return new long[] {classKey, Digests.combine(classKey, state)};
  }

  private boolean addIfNew(Discovery discovery) {
    long signature = discovery.signatures()[1];
    return !knownBefore.test(signature)
        && foundSignatures.add(signature)
        && discoveries.add(discovery);
  }
}
