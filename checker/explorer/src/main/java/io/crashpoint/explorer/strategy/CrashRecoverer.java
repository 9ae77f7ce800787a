package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.explorer.SharedRecoveries;
import io.crashpoint.explorer.SharedRecoveries.Recovery;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.application.WorkloadProblem;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.OptionalTrial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's recovery alone after the crashes of one run of a sweep. Each disk is recovered
 * once, and each crash is judged by its own promises.
 */
final class CrashRecoverer {
  private record NodeDisk(int node, FaultKind kind, long fingerprint) {}

  /** The disk of {@code crash}, which stands for all that are equal in what its recovery reads. */
  private final class Variant {
    final ProbedCrash crash;
    private @Nullable Recovery recovery;

    Variant(ProbedCrash crash) {
      this.crash = crash;
    }

    Recovery getRecovery() {
      if (recovery == null) {
        recovery = findRecovery(crash);
      }
      return recovery;
    }

    boolean matchesImage(DiskImage image) {
      return runTrial(() -> image.matchesAttributes(getRecovery().readSet())).orElse(false);
    }
  }

  private final Scenario scenario;
  private final long runHash;
  private final SharedRecoveries sharedRecoveries;
  private final Consumer<ProbedCrash> probeListener;
  private final Map<NodeDisk, List<Variant>> variantsByDisk = new HashMap<>();
  private long recoveryCount;
  private boolean recordsBranches;
  private @Nullable OutOfMemoryError memoryError;

  /**
   * {@code runHash} identifies the run, which is the scope of a disk's fingerprint. {@code
   * probeListener} receives each crash before it is recovered.
   */
  CrashRecoverer(
      Scenario scenario,
      long runHash,
      SharedRecoveries sharedRecoveries,
      Consumer<ProbedCrash> probeListener) {
    this.scenario = scenario;
    this.runHash = runHash;
    this.sharedRecoveries = sharedRecoveries;
    this.probeListener = probeListener;
  }

  /** Gives each recovery its {@link Recovery#branchHash}. It must precede the first recovery. */
  void enableBranchRecording() {
    recordsBranches = true;
  }

  /** Like {@link OptionalTrial#runTrial}, but keeps the {@link #getMemoryError memory error}. */
  <T> Optional<T> runTrial(Supplier<T> trial) {
    return OptionalTrial.runTrial(
        () -> {
          try {
            return trial.get();
          } catch (OutOfMemoryError error) {
            memoryError = error;
            throw error;
          }
        });
  }

  /** Recovers an earlier disk of the same fingerprint, to learn which attributes matter. */
  CrashKey createKey(ProbedCrash crash) {
    DiskImage image = createImage(crash);
    FaultKind kind = crash.effect().kind();
    List<Variant> variants = getVariants(crash, kind, image.getFingerprint());
    int index = 0;
    while (index < variants.size() && !variants.get(index).matchesImage(image)) {
      index++;
    }
    if (index == variants.size()) {
      variants.add(new Variant(crash));
    }
    return new CrashKey(
        new CrashKey.Disk(kind, image.getFingerprint(), index),
        CrashKey.Promises.create(crash.crashPoint()));
  }

  private List<Variant> getVariants(ProbedCrash crash, FaultKind kind, long fingerprint) {
    return variantsByDisk.computeIfAbsent(
        new NodeDisk(crash.crashPoint().address().node(), kind, fingerprint),
        disk -> new ArrayList<>());
  }

  RecoveredCrash recoverCrash(ProbedCrash crash) {
    return recoverCrash(crash, createKey(crash));
  }

  /** {@code key} is the result of {@link #createKey} for {@code crash}. */
  RecoveredCrash recoverCrash(ProbedCrash crash, CrashKey key) {
    CapturedCrashPoint point = crash.crashPoint();
    CrashKey.Disk disk = key.disk();
    Recovery recovery =
        getVariants(crash, disk.kind(), disk.fingerprint()).get(disk.variantIndex()).getRecovery();
    String symptomId = findSymptom(point, recovery);
    Set<Long> lostEffectHashes =
        symptomId.isEmpty()
            ? Set.of()
            : hashLostEffects(point.disk(), getModel(crash), crash.effect().loss());
    return new RecoveredCrash(crash, recovery, symptomId, lostEffectHashes);
  }

  /** Recovers a host of several groups, whose states no {@link Recovery} holds. */
  IsolatedNode.Recovery recoverHost(ProbedCrash crash) {
    return probeImage(crash, createImage(crash));
  }

  /** Returns the error of a recovery that exhausted the heap, or null. */
  @Nullable OutOfMemoryError getMemoryError() {
    return memoryError;
  }

  long getRecoveryCount() {
    return recoveryCount;
  }

  private static String findSymptom(CapturedCrashPoint point, Recovery recovery) {
    RecoveredState state = recovery.state();
    if (state == null) {
      return "failure";
    }
    WorkloadProblem problem = recovery.workload().findProblem(point.workload());
    if (problem != null) {
      return problem.kind() + " " + problem.site();
    }
    Violation violation = point.validator().checkRecovery(point.obligation(), state).violation();
    return violation == null ? "" : FindingId.compute(violation, "");
  }

  private DiskModel getModel(ProbedCrash crash) {
    return scenario.settings().getDiskModel(crash.effect().kind());
  }

  private DiskImage createImage(ProbedCrash crash) {
    return crash.crashPoint().disk().createImage(getModel(crash), crash.effect().loss());
  }

  private Recovery findRecovery(ProbedCrash crash) {
    DiskImage image = createImage(crash);
    return sharedRecoveries.findRecovery(
        crash.crashPoint(),
        crash.effect().kind(),
        image,
        recordsBranches,
        () -> recoverImage(crash, image));
  }

  private IsolatedNode.Recovery probeImage(ProbedCrash crash, DiskImage image) {
    recoveryCount++;
    probeListener.accept(crash);
    CapturedCrashPoint point = crash.crashPoint();
    return IsolatedNode.probeRecovery(
        point.nextSetup(),
        point.address().node(),
        image,
        point.roles(),
        point.time().addDowntime(crash.effect()),
        /* capturePoints= */ true);
  }

  private Recovery recoverImage(ProbedCrash crash, DiskImage image) {
    IsolatedNode.Recovery recovery = probeImage(crash, image);
    // No lost effect names damage, so each damaged disk counts as a state of its own.
    long damageHash = image.isDamaged() ? hashFiles(image) : 0;
    long branchHash =
        recordsBranches
            ? sharedRecoveries.computeWarmBranchHash(() -> hashBranches(crash, image))
            : 0;
    RecoveredState state = recovery.state();
    if (state == null) {
      Event.Failed failure = Objects.requireNonNull(recovery.failure());
      long failureHash = hashText(failure.kind() + " " + recovery.failureSite());
      return new Recovery(
          null,
          Digests.combine(failureHash, damageHash),
          0,
          Set.of(),
          branchHash,
          recovery.repairHash(),
          recovery.workload(),
          recovery.readSet());
    }
    DiskState finalDisk = recovery.points().get(recovery.points().size() - 1).disk();
    return new Recovery(
        state,
        Digests.combine(hashText(state.toString()), damageHash),
        hashContent(finalDisk),
        hashTraits(recovery.points(), finalDisk),
        branchHash,
        hashRepairs(image, recovery),
        recovery.workload(),
        recovery.readSet());
  }

  /** Repeats the recovery in the copy of the library that has a probe at every branch. */
  private static long hashBranches(ProbedCrash crash, DiskImage image) {
    CapturedCrashPoint point = crash.crashPoint();
    NodeSetup setup = point.nextSetup();
    LoadedTarget copy = setup.target().getInstrumentedCopy();
    Set<Long> branchHashes = new HashSet<>();
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(copy.getClassLoader());
    try {
      CoverageRecorder.getCurrent()
          .recordSeparately(
              (siteIndex, outcome) -> {
                CoverageSite site = copy.getCoverage().getSite(siteIndex);
                branchHashes.add(Digests.combine(site.hash(), site.isTaken(outcome) ? 1 : 0));
              },
              branchHashes::add,
              () ->
                  IsolatedNode.probeRecovery(
                      new NodeSetup(copy, setup.scenario(), setup.replicas()),
                      point.address().node(),
                      image,
                      point.roles(),
                      point.time().addDowntime(crash.effect()),
                      /* capturePoints= */ false));
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
    // Equal branches leave another memory under other settings, or at another wall-clock time.
    Settings settings = setup.scenario().settings();
    String start =
        Settings.listSettings().stream().map(settings::formatValue).toList()
            + " "
            + setup.scenario().library()
            + " "
            + point.time().wallClockOffsetMillis();
    return Digests.combine(sumHashes(branchHashes), hashText(start));
  }

  /** A library can keep whether a file existed without a branch, and a dependency has no probes. */
  private long hashRepairs(DiskImage image, IsolatedNode.Recovery recovery) {
    IsolatedNode.RecoveryPoint end = recovery.points().get(recovery.points().size() - 1);
    long hash = Digests.combine(recovery.repairHash(), end.callIndex());
    for (FileSummary file : image.listFiles()) {
      hash = Digests.combine(hash, hashText(file.path()));
    }
    DiskModel model = scenario.settings().getDiskModel();
    return Digests.combine(hash, sumHashes(hashLostEffects(end.disk(), model, Loss.ALL)));
  }

  static long sumHashes(Set<Long> hashes) {
    return hashes.stream().mapToLong(Long::longValue).sum();
  }

  private long hashContent(DiskState disk) {
    long hash = hashFiles(disk.createImage(DiskModel.LINUX, Loss.NONE));
    for (FileSummary file : disk.listFiles()) {
      hash = Digests.combine(hash, file.unsyncedBytes());
    }
    return hash;
  }

  private long hashFiles(DiskImage image) {
    return SharedRecoveries.isSmall(image)
        ? image.hashFiles()
        : Digests.combine(runHash, image.getFingerprint());
  }

  /** See {@link Recovery#traitHashes}. */
  private Set<Long> hashTraits(List<IsolatedNode.RecoveryPoint> points, DiskState finalDisk) {
    DiskModel model = scenario.settings().getDiskModel();
    Set<Long> hashes = new HashSet<>(hashLostEffects(finalDisk, model, Loss.ALL));
    // A process kill leaves these unsynced, and any call of the recovery may rely on them.
    Set<Long> inheritedEffects = hashLostEffects(points.get(0).disk(), model, Loss.ALL);
    for (IsolatedNode.RecoveryPoint point : points) {
      CallAddress call = point.nextCall();
      if (call != null) {
        long callHash = CrashContext.hashCall(call);
        hashes.add(callHash);
        inheritedEffects.forEach(effect -> hashes.add(Digests.combine(effect, callHash)));
      }
    }
    for (FileSummary file : finalDisk.listFiles()) {
      hashes.add(Digests.combine(hashText(file.path()), file.size()));
    }
    return hashes;
  }

  /** Unlike its index, an effect's call and names are the same at every later crash point. */
  private static Set<Long> hashLostEffects(DiskState disk, DiskModel model, Loss loss) {
    return disk.listLostEffects(model, loss).stream()
        .map(CrashRecoverer::hashEffect)
        .collect(Collectors.toSet());
  }

  private static long hashEffect(LostEffect effect) {
    StorageCall call = effect.operation();
    return hashText(
        call == null ? effect.path() : call.kind() + "\0" + call.path() + "\0" + call.targetPath());
  }

  private static long hashText(String text) {
    long hash = 0;
    for (int index = 0; index < text.length(); index++) {
      hash = Digests.combine(hash, text.charAt(index));
    }
    return hash;
  }
}
