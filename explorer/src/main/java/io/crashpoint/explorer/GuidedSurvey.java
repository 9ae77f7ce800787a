package io.crashpoint.explorer;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.Option;
import io.crashpoint.simulator.config.Profile;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.loading.LoadedTarget;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.FaultKind;
import io.crashpoint.simulator.scenario.Phase;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.simulator.scenario.Scenario;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects crash points by recovered state. During the run it captures one point of each crash
 * context that the campaign has not exhausted. Afterwards it spends its probe budget on them,
 * coarsest novelty first, and reports each recovered state with a new signature.
 */
final class GuidedSurvey extends Survey {
  private static final int MAX_CANDIDATE_COUNT = 256;
  private static final int CONTEXT_LEVEL_COUNT = 4;

  /** Snapshot bytes that the probes of one run may load. */
  private static final long PROBE_BYTE_BUDGET = 40_000_000;

  /** Snapshots above this size make a guided I/O error or an audit too costly. */
  private static final long SMALL_SNAPSHOT_BYTES = 1 << 20;

  private static final List<FaultKind> IO_ERRORS =
      List.of(FaultKind.EIO, FaultKind.ENOSPC, FaultKind.SHORT_WRITE);

  /** A candidate with the keys of its context, from coarse to fine. */
  private record Context(Candidate candidate, long[] keys) {}

  private final CampaignConfig config;
  private final RunTask task;
  private final Scenario scenario;
  private final LongPredicate knownBefore;
  private final Prober prober;
  private final RandomStream random;
  private final boolean small;
  private final boolean ioErrors;
  private final int recoveredNode;
  private final Set<Long> seenContexts = new HashSet<>();
  private final Set<Long> probedKeys = new LinkedHashSet<>();
  private final Set<Long> foundSignatures = new HashSet<>();
  private final Set<CallAddress> probedAddresses = new HashSet<>();
  private final List<Context> contexts = new ArrayList<>();
  private final List<Discovery> discoveries = new ArrayList<>();
  private final List<Candidate> uniformSample = new ArrayList<>();
  private long skippedCount;
  private long remainingProbes;
  private @Nullable Fault violatingFault;

  GuidedSurvey(
      LoadedTarget target,
      CampaignConfig config,
      RunTask task,
      Scenario scenario,
      LongPredicate knownBefore) {
    this.config = config;
    this.task = task;
    this.scenario = scenario;
    this.knownBefore = knownBefore;
    prober = new Prober(target, scenario, config.isEnabled(Option.EXACT_SKIPS));
    random = new RandomStream(scenario.seed(), "survey", task.runId());
    long snapshotBytes = scenario.settings().getLong(Setting.SNAPSHOT_BYTES);
    small = snapshotBytes <= SMALL_SNAPSHOT_BYTES;
    remainingProbes =
        Math.min(
            config.getLong(Option.PROBES), Math.max(1, PROBE_BYTE_BUDGET / (snapshotBytes + 1)));
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    boolean errorsEnabled =
        profile.choices().containsKey(Setting.IO_ERRORS)
            ? Collections.max(profile.getChoices(Setting.IO_ERRORS)) > 0
            : target.getTarget().getCapabilities().contains(Capability.IO_ERROR_HANDLING);
    ioErrors = small && errorsEnabled && hasRoomForFault();
    List<Fault> faults = task.schedule().faults();
    recoveredNode =
        faults.isEmpty() ? NodeSet.NO_NODE : faults.get(faults.size() - 1).address().node();
  }

  private boolean hasRoomForFault() {
    return task.schedule().faults().size() < config.getInt(Option.MAX_FAULTS);
  }

  @Override
  void surveyPoint(CrashPoint point) {
    CallAddress address = point.address();
    long site = CrashContext.hashSite(point);
    if (ioErrors && seenContexts.add(site)) {
      addIoErrors(point, site);
    }
    // A crash before a read leaves the disk of the crash before the next mutation, with no more
    // promises.
    if (!address.call().isMutation()) {
      return;
    }
    if (config.isEnabled(Option.CONTEXTS) && contexts.size() < MAX_CANDIDATE_COUNT) {
      long unsynced =
          Digests.combine(site, point.disk().getUnsyncedShape(point.roles()::getRoleHash) + 1);
      long promises =
          CrashContext.describeNode(point.validator().getNodeView(address.node()), address.node());
      // What a recovery left behind matters until the node has made each kind of call once.
      boolean early = address.phase() == Phase.RECOVERY || address.occurrence() == 1;
      long history =
          early && point.previousFault() != null ? point.previousFault().ordinal() + 1 : 0;
      long origin = early && address.node() == recoveredNode ? task.originSignature() : 0;
      long fine =
          Digests.combine(
              Digests.combine(unsynced, promises),
              origin + history + ((long) scenario.settings().getDiskModel().ordinal() << 32));
      if (seenContexts.add(fine) && !knownBefore.test(fine)) {
        contexts.add(
            new Context(
                Candidate.capture(point, getStepIndex()),
                new long[] {
                  Digests.combine(site, -1 - history),
                  unsynced,
                  Digests.combine(~site, promises),
                  fine
                }));
        return;
      }
    }
    sampleUniformly(point);
  }

  /** Reservoir sampling of the points that the context filter skips. */
  private void sampleUniformly(CrashPoint point) {
    long sampleSize = config.isEnabled(Option.CONTEXTS) ? (small ? 1 : 0) : remainingProbes;
    long slot = random.nextLong(++skippedCount);
    if (uniformSample.size() < sampleSize) {
      uniformSample.add(Candidate.capture(point, getStepIndex()));
    } else if (slot < sampleSize) {
      uniformSample.set((int) slot, Candidate.capture(point, getStepIndex()));
    }
  }

  /**
   * What a library does after an I/O error shows only in a full run, so each site and error earns
   * one.
   */
  private void addIoErrors(CrashPoint point, long site) {
    for (FaultKind kind : IO_ERRORS) {
      long[] signatures = {
        Digests.combine(point.callHash(), kind == FaultKind.SHORT_WRITE ? -101 : -100),
        Digests.combine(site, -100L - kind.ordinal())
      };
      if (Objects.requireNonNull(kind.getIoFault()).isApplicableTo(point.address().call())) {
        addIfNew(
            new Discovery(
                signatures,
                new Fault(point.address(), FaultEffect.create(kind, Loss.ALL)),
                getStepIndex()));
      }
    }
  }

  @Override
  Report finishSurvey() {
    DiskModel model = scenario.settings().getDiskModel();
    // Without a shuffle, a budget that runs out would favour the start of every run.
    for (int index = contexts.size() - 1; index > 0; index--) {
      Collections.swap(contexts, index, random.nextInt(index + 1));
    }
    List<List<FaultEffect>> crashes = new ArrayList<>();
    for (int level = 0; level < CONTEXT_LEVEL_COUNT; level++) {
      for (int index = 0; index < contexts.size() && remainingProbes > 0; index++) {
        if (level == 0) {
          crashes.add(listCrashes(contexts.get(index).candidate().disk(), model));
        }
        probeContext(contexts.get(index), crashes.get(index), level);
      }
    }
    long auditDifferenceCount = 0;
    long auditCount = config.getLong(Option.PROBES) == 0 ? 0 : uniformSample.size();
    for (Candidate candidate : uniformSample.subList(0, (int) auditCount)) {
      auditDifferenceCount +=
          probeCrash(candidate, random.drawElement(listCrashes(candidate.disk(), model))) ? 1 : 0;
    }
    CrashPointCounts counts =
        new CrashPointCounts(
            0,
            probedAddresses.size(),
            prober.getRecoveryCount(),
            prober.getReuseCount(),
            auditCount,
            auditDifferenceCount);
    return new Report(
        counts,
        probedKeys.stream().mapToLong(Long::longValue).toArray(),
        discoveries,
        violatingFault,
        null);
  }

  /**
   * Probes the crashes of {@code context} that are new at {@code level}; at the finest level, marks
   * the context exhausted.
   */
  private void probeContext(Context context, List<FaultEffect> effects, int level) {
    for (FaultEffect effect : effects) {
      long crash =
          effect.kind() == FaultKind.PROCESS_KILL
              ? -1
              : effect.loss().kind().ordinal() * 8L + Math.min(effect.loss().parameter(), 7);
      long key = Digests.combine(context.keys()[level], crash);
      if (knownBefore.test(key)
          || probedKeys.contains(key)
          || !seenContexts.add(Digests.combine(~context.keys()[CONTEXT_LEVEL_COUNT - 1], crash))) {
        continue;
      }
      if (remainingProbes <= 0) {
        return;
      }
      long recoveryCount = prober.getRecoveryCount();
      probeCrash(context.candidate(), effect);
      remainingProbes -= prober.getRecoveryCount() - recoveryCount;
      for (int coarser = 0; coarser < CONTEXT_LEVEL_COUNT - 1; coarser++) {
        long coarserKey = Digests.combine(context.keys()[coarser], crash);
        if (!knownBefore.test(coarserKey)) {
          probedKeys.add(coarserKey);
        }
      }
    }
    if (level == CONTEXT_LEVEL_COUNT - 1) {
      probedKeys.add(context.keys()[level]);
    }
  }

  /** Returns whether the probe showed anything new. */
  private boolean probeCrash(Candidate candidate, FaultEffect effect) {
    probedAddresses.add(candidate.address());
    Prober.Probe probe = prober.probeCrash(candidate, effect);
    Fault fault = new Fault(candidate.address(), effect);
    if (!probe.findingId().isEmpty()) {
      long key = FindingId.computeKey(probe.findingId());
      if (knownBefore.test(key) || !foundSignatures.add(key)) {
        return false;
      }
      if (violatingFault == null) {
        violatingFault = fault;
      }
      // The run of its own reports it even if this run reports another.
      discoveries.add(new Discovery(new long[0], fault, candidate.stepIndex()));
      return true;
    }
    return hasRoomForFault()
        && addIfNew(
            new Discovery(
                computeSignatures(candidate, effect, probe), fault, candidate.stepIndex()));
  }

  private long[] computeSignatures(Candidate candidate, FaultEffect effect, Prober.Probe probe) {
    if (config.isEnabled(Option.SIGNATURE)) {
      return new long[] {probe.shape()};
    }
    long leftovers = Digests.combine(probe.leftovers(), candidate.address().phase().ordinal());
    long state = Digests.combine(leftovers, probe.shape());
    return new long[] {
      leftovers,
      state,
      Digests.combine(
          state, 2 * candidate.peers() + (effect.kind() == FaultKind.PROCESS_KILL ? 1 : 0))
    };
  }

  private boolean addIfNew(Discovery discovery) {
    long finest = discovery.signatures()[discovery.signatures().length - 1];
    return !knownBefore.test(finest) && foundSignatures.add(finest) && discoveries.add(discovery);
  }
}
