package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SharedRecoveries;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.Prober;
import io.crashpoint.triage.probe.RunPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Requires a run at every crash point and class of loss: of a whole scenario, or of the nodes and
 * phase that a sweep names. It skips the reads and stats whose number depends on the JDK: a crash
 * there leaves the disk of the next call, and its seed would not replay elsewhere.
 */
final class ExhaustiveStrategy implements SearchStrategy {

  private record SecondCrash(CapturedCrashPoint point, FaultEffect effect) {}

  private final CampaignConfig config;
  private final List<Fault> faults;
  private final Scenario scenario;
  private final SharedRecoveries sharedRecoveries;
  private final Consumer<ProbedCrash> probeListener;

  /** Whether another run has the disk of this one's first crash, and so its second crashes. */
  private final boolean repeatedDisk;

  private final Set<CrashKey> firstCrashes = new HashSet<>();
  private final Map<Integer, Integer> installIncarnationsByNode = new HashMap<>();
  private final DiskModel model;
  private final RandomStream sample;
  private final List<CorpusCandidate> corpusCandidates = new ArrayList<>();
  private final List<SecondCrash> secondCrashes = new ArrayList<>();

  /** Null unless this is a run of a sweep whose last fault is a crash. */
  private final @Nullable RecoveryDelays delays;

  private long lastDiskVersion = -1;
  private CrashKey.@Nullable Promises lastPromises;
  private @Nullable RecoveredState firstRecoveredState;
  private @Nullable InjectedFault firstFault;
  private @Nullable CapturedCrashPoint firstPoint;
  private @Nullable RecoveryAnswer recovery;

  /** Whether a step replaced the disk of the first crash before the node had recovered from it. */
  private boolean diskReplaced;

  private @Nullable CapturedCrashPoint secondPoint;
  private boolean secondRecoveryPending;
  private boolean secondDiskReplaced;

  ExhaustiveStrategy(
      CampaignConfig config,
      RunTask task,
      Scenario scenario,
      SharedRecoveries sharedRecoveries,
      Consumer<ProbedCrash> probeListener) {
    this.sharedRecoveries = sharedRecoveries;
    this.probeListener = probeListener;
    this.config = config;
    faults = task.schedule().faults();
    this.scenario = scenario;
    repeatedDisk = task.originClassHash() == CorpusCandidate.REPEATED_DISK.classHash();
    Fault lastFault = faults.isEmpty() ? null : faults.get(faults.size() - 1);
    delays =
        config.isSweep() && lastFault != null && lastFault.effect().kind().isCrash()
            ? new RecoveryDelays(scenario, task.schedule().profileIndex(), lastFault.address())
            : null;
    model = scenario.settings().getDiskModel();
    sample =
        new RandomStream(
            scenario.seed(),
            "sample",
            faults.stream().map(ScenarioWriter::formatFault).toList().hashCode());
  }

  @Override
  public void onCrashPoint(CrashPoint point, RunPosition position) {
    if (delays != null && !point.faultDue()) {
      delays.addCall(point.address(), position.stepIndex());
    }
    if (point.address().phase() == Phase.INSTALL) {
      installIncarnationsByNode.put(point.address().node(), point.address().incarnation());
    }
    if (!point.address().isJdkIndependent() || !selectPoint(point)) {
      return;
    }
    CapturedCrashPoint captured = CapturedCrashPoint.capturePoint(point, position);
    CrashKey.Promises promises = CrashKey.Promises.create(captured);
    if (!faults.isEmpty()
        && point.disk().getVersion() == lastDiskVersion
        && promises.equals(lastPromises)) {
      return;
    }
    lastDiskVersion = point.disk().getVersion();
    lastPromises = promises;
    for (FaultEffect effect : CrashContext.listCrashes(captured.disk(), model)) {
      if (!isSampled(point.address())) {
        continue;
      }
      if (faults.isEmpty()) {
        addFirstCrash(captured, effect);
      } else {
        secondCrashes.add(new SecondCrash(captured, effect));
      }
    }
  }

  private void addFirstCrash(CapturedCrashPoint point, FaultEffect effect) {
    if (config.isEnabled(Option.SWEEP_RECOVERY)
        && !firstCrashes.add(describeCrash(point, effect))) {
      corpusCandidates.add(
          new CorpusCandidate(
              CorpusCandidate.REPEATED_DISK,
              new Fault(point.address(), effect),
              point.stepIndex()));
    } else {
      requireRun(point, effect);
    }
  }

  private CrashKey describeCrash(CapturedCrashPoint point, FaultEffect effect) {
    DiskImage image =
        point.disk().createImage(scenario.settings().getDiskModel(effect.kind()), effect.loss());
    return CrashKey.create(effect.kind(), image, point);
  }

  private void requireRun(CapturedCrashPoint point, FaultEffect effect) {
    corpusCandidates.add(
        CorpusCandidate.createRequired(new Fault(point.address(), effect), point.stepIndex()));
  }

  /**
   * Repeats of a call are sampled less often, or the chunks of a large snapshot would fill the
   * sample.
   */
  private boolean isSampled(CallAddress address) {
    long percent = config.getLong(Option.SWEEP_SAMPLE_PERCENT);
    return percent == 100 || sample.nextLong(100L * address.occurrence()) < percent;
  }

  /** Returns whether {@code point}, the run's next, gets a crash. */
  private boolean selectPoint(CrashPoint point) {
    CallAddress address = point.address();
    if (faults.isEmpty()) {
      Nodes nodes = config.getSweepNodes();
      boolean selected =
          !config.isSweep()
              || nodes.all()
              || NodeSet.contains(nodes.named(), address.node())
              || (nodes.leader() && address.phase() == Phase.LEADER);
      PhaseFilter phase = config.getSweepPhase();
      return selected
          && (phase.matchesPhase(address.phase())
              || (phase == PhaseFilter.INSTALL && followsInstall(address)));
    }
    CallAddress first = faults.get(0).address();
    // A restarted node can differ from the run without a crash in every later call.
    return faults.size() == 1
        && config.isEnabled(Option.SWEEP_RECOVERY)
        && address.node() == first.node()
        && address.incarnation() == first.incarnation() + 1;
  }

  /**
   * Any later call of an incarnation may belong to its install: another executor or a timer can
   * have work left when the phase ends.
   */
  private boolean followsInstall(CallAddress address) {
    return installIncarnationsByNode.getOrDefault(address.node(), 0) == address.incarnation();
  }

  @Override
  public void onRepeatedPoint(CrashPoint point, RunPosition position) {
    if (config.isSweep() && !faults.isEmpty() && faults.get(0).address().equals(point.address())) {
      firstPoint = CapturedCrashPoint.capturePoint(point, position);
    } else if (isSecondCrash(point.address())) {
      secondPoint = CapturedCrashPoint.capturePoint(point, position);
    }
  }

  private boolean isSecondCrash(@Nullable CallAddress address) {
    return config.isSweep()
        && faults.size() > 1
        && faults.get(1).effect().kind().isCrash()
        && faults.get(1).address().equals(address);
  }

  /** Returns whether {@code node} had yet to recover from the second crash. */
  private boolean endSecondRecovery(int node) {
    boolean pending = secondRecoveryPending && node == faults.get(1).address().node();
    secondRecoveryPending &= !pending;
    return pending;
  }

  @Override
  public void onDiskReplacement(int node) {
    diskReplaced |= isFirstRecoveryPending(node);
    secondDiskReplaced |= endSecondRecovery(node);
  }

  @Override
  public void onFault(InjectedFault fault) {
    secondRecoveryPending |= isSecondCrash(fault.address());
    if (!faults.isEmpty() && faults.get(0).address().equals(fault.address())) {
      firstFault = fault;
    }
  }

  @Override
  public void onFailure(int node) {
    if (config.isSweep() && isFirstRecoveryPending(node)) {
      recovery = RecoveryAnswer.START_REFUSED;
    }
  }

  @Override
  public void onRecovery(int node, RecoveredState state, RecoveryCheck check) {
    if (delays != null) {
      delays.finishRecovery(node, check);
    }
    endSecondRecovery(node);
    if (isFirstRecoveryPending(node)) {
      firstRecoveredState = state;
      recovery = config.isSweep() ? createAnswer(state, check) : null;
    }
  }

  private boolean isFirstRecoveryPending(int node) {
    return firstFault != null
        && firstRecoveredState == null
        && node == faults.get(0).address().node();
  }

  private static RecoveryAnswer createAnswer(RecoveredState state, RecoveryCheck check) {
    if (check.equals(RecoveryCheck.UNREPORTED)) {
      return RecoveryAnswer.UNREPORTED;
    }
    return new RecoveryAnswer(
        check.data(), check.voters(), check.installedHistory(), state.configuration().toString());
  }

  @Override
  public SearchReport finishRun() {
    if (diskReplaced && firstPoint != null) {
      recovery = recoverReplacedDisk(firstPoint, faults.get(0).effect());
      // This run's second crashes are on the new disk.
      if (config.isEnabled(Option.SWEEP_RECOVERY)
          && faults.size() == 1
          && !repeatedDisk
          && !survivesSecondCrashes(firstPoint, faults.get(0).effect())) {
        recovery = RecoveryAnswer.DISK_REPLACED;
      }
    }
    if (secondDiskReplaced && secondPoint != null) {
      RecoveryAnswer secondAnswer = recoverReplacedDisk(secondPoint, faults.get(1).effect());
      if (secondAnswer.equals(RecoveryAnswer.DISK_REPLACED)
          || secondAnswer.equals(RecoveryAnswer.WORKLOAD_UNCHECKED)) {
        recovery = secondAnswer;
      }
    }
    long recoveryCount = repeatedDisk ? 0 : selectSecondCrashes();
    if (delays != null) {
      corpusCandidates.addAll(delays.getCandidates());
    }
    CrashPointCounts counts =
        new CrashPointCounts(0, 0, recoveryCount, secondCrashes.size() - recoveryCount, 0, 0);
    return new SearchReport(counts, List.of(), corpusCandidates, List.of(), recovery, List.of());
  }

  /** Judges the crash by recovery alone, whose violation no run of this script can confirm. */
  private RecoveryAnswer recoverReplacedDisk(CapturedCrashPoint point, FaultEffect effect) {
    RecoveredState state =
        new SecondCrashFilter(scenario, sharedRecoveries).findRecoveredState(point, effect);
    if (state == null) {
      // A node with a damaged disk may refuse to start.
      return createProber().probeCrash(point, effect).findingId().isEmpty()
          ? RecoveryAnswer.START_REFUSED
          : RecoveryAnswer.DISK_REPLACED;
    }
    RecoveryCheck check = point.validator().checkRecovery(point.obligation(), state);
    if (check.violation() != null) {
      return RecoveryAnswer.DISK_REPLACED;
    }
    return point.nextSetup().hasWorkload()
        ? RecoveryAnswer.WORKLOAD_UNCHECKED
        : createAnswer(state, check);
  }

  /** Returns whether no crash in the first crash's recovery leads to a violation. */
  private boolean survivesSecondCrashes(CapturedCrashPoint point, FaultEffect firstEffect) {
    Prober prober = createProber();
    return prober.probeCrash(point, firstEffect).points().stream()
        .map(point::withRecoveryPoint)
        .allMatch(
            second ->
                CrashContext.listCrashes(second.disk(), model).stream()
                    .allMatch(effect -> prober.probeCrash(second, effect).findingId().isEmpty()));
  }

  private Prober createProber() {
    return new Prober(scenario, /* reuseRecoveries= */ true, /* capturePoints= */ true);
  }

  /** Requires the runs that recovery alone cannot replace; returns how many disks it recovered. */
  private long selectSecondCrashes() {
    if (firstFault == null || secondCrashes.isEmpty()) {
      return 0;
    }
    SecondCrashFilter filter = new SecondCrashFilter(scenario, sharedRecoveries);
    filter.addFirstCrash(secondCrashes.get(0).point(), firstFault, firstRecoveredState);
    long firstRecoveryCount = filter.getRecoveryCount();
    secondCrashes.stream()
        .collect(
            Collectors.groupingBy(
                crash -> crash.point().address().phase() != Phase.RECOVERY,
                TreeMap::new,
                Collectors.toList()))
        .values()
        .forEach(crashes -> filterCrashes(filter, crashes));
    return filter.getRecoveryCount() - firstRecoveryCount;
  }

  /** Filters the {@code crashes} in the recovery, or those after it. */
  private void filterCrashes(SecondCrashFilter filter, List<SecondCrash> crashes) {
    // One random crash audits the filter, which cannot compare the node's memory.
    int auditedIndex = sample.nextInt(crashes.size());
    for (int index = 0; index < crashes.size(); index++) {
      SecondCrash crash = crashes.get(index);
      probeListener.accept(new ProbedCrash(crash.point(), crash.effect()));
      if (filter.addSecondCrash(crash.point(), crash.effect()) || index == auditedIndex) {
        requireRun(crash.point(), crash.effect());
      }
    }
  }
}
