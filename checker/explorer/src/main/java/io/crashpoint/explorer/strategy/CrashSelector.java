package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.FileSummary;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the crashes of a sweep that the cluster runs, by what recovery alone gives after each
 * (journal/sweep-by-recovered-state.md).
 */
final class CrashSelector {
  /** The run that lists the first crashes recovers them on one thread, so their size is bounded. */
  private static final long MAX_COMPARED_DISK_BYTES = 16 << 20;

  /**
   * Bounds the time and memory of one selection, which grow quadratically with a run's writes. A
   * crash costs {@link #CRASH_COST}, and one for each recovered entry.
   */
  private static final long MAX_COST = 1_000_000;

  private static final long CRASH_COST = 50;

  /** One {@code property} of a crash, together with the state that is recovered from it. */
  private record StateProperty(long stateHash, Object property) {}

  /**
   * The runs of a sweep's first crashes.
   *
   * @param omitted the further runs of an audit of every crash; a crash is in both lists if it was
   *     selected, and this audit runs all its second crashes
   */
  record FirstCrashes(List<CorpusCandidate> selected, List<CorpusCandidate> omitted) {}

  private final CrashRecoverer recoverer;
  private long cost;

  CrashSelector(CrashRecoverer recoverer) {
    this.recoverer = recoverer;
  }

  /** Returns whether recovery alone may replace the run of a first crash at {@code point}. */
  static boolean isComparable(CapturedCrashPoint point) {
    // A recovery has one state, so the cluster runs every crash of a host of several groups.
    return point.host() == null
        && point.disk().listFiles().stream().mapToLong(FileSummary::size).sum()
            <= MAX_COMPARED_DISK_BYTES;
  }

  /**
   * Returns a run for each state that is recovered at a call, for each further content of the files
   * that a correct recovery leaves, and for each possible cause of a wrong one. Only a crash that
   * adds a property to its state gets second crashes. The {@code audited} crashes are treated as if
   * nothing were known about them.
   */
  FirstCrashes selectFirstCrashes(
      List<ProbedCrash> crashes, Predicate<ProbedCrash> audited, boolean hasSecondCrashes) {
    IdentityHashMap<ProbedCrash, StateKey> omitted = new IdentityHashMap<>();
    Map<CrashKey, ProbedCrash> lastCrashesByKey = new HashMap<>();
    IdentityHashMap<ProbedCrash, StateKey> unconditional = new IdentityHashMap<>();
    List<RecoveredCrash> recovered = new ArrayList<>();
    for (ProbedCrash crash : crashes) {
      // A key may cost a recovery.
      CrashKey key =
          hasSecondCrashes || (isComparable(crash.crashPoint()) && cost < MAX_COST)
              ? recoverer.createKey(crash)
              : null;
      StateKey runKey =
          key == null || lastCrashesByKey.put(key, crash) == null
              ? StateKey.NONE
              : CorpusCandidate.SINGLE_CRASH;
      omitted.put(crash, CorpusCandidate.SINGLE_CRASH);
      boolean comparable =
          key != null && isComparable(crash.crashPoint()) && addRecovery(crash, key, recovered);
      if (!comparable || audited.test(crash)) {
        unconditional.put(
            crash, crash.crashPoint().host() == null ? runKey : CorpusCandidate.SINGLE_CRASH);
      }
    }
    IdentityHashMap<ProbedCrash, StateKey> selected = new IdentityHashMap<>();
    List<RecoveredCrash> correct = recovered.stream().filter(RecoveredCrash::mayBeCorrect).toList();
    selectCoveringCrashes(correct).forEach(crash -> selected.put(crash.crash(), StateKey.NONE));
    // Their second crashes follow only if the cluster does not confirm the symptom.
    selectMinimalLosses(recovered).forEach(crash -> selected.put(crash.crash(), StateKey.NONE));
    Set<StateProperty> tested = new HashSet<>();
    for (RecoveredCrash crash : recovered) {
      if (selected.containsKey(crash.crash())) {
        tested.addAll(listRunProperties(crash));
      }
    }
    for (RecoveredCrash crash : recovered) {
      if (tested.addAll(listRunProperties(crash))) {
        selected.put(crash.crash(), CorpusCandidate.SINGLE_CRASH);
      }
    }
    unconditional.forEach(
        (crash, runKey) ->
            selected.merge(crash, runKey, (old, other) -> old.equals(other) ? old : StateKey.NONE));
    selected.keySet().forEach(omitted::remove);
    if (hasSecondCrashes) {
      // See selectDistinctCrashes. A host's second crashes are all run in the first pass anyway.
      for (ProbedCrash crash : lastCrashesByKey.values()) {
        (crash.crashPoint().host() == null ? omitted : selected)
            .put(crash, CorpusCandidate.ALL_SECOND_CRASHES);
      }
    }
    return new FirstCrashes(listCandidates(crashes, selected), listCandidates(crashes, omitted));
  }

  /**
   * Returns false if only the crash's own run can judge it: beyond the budget, or after an error.
   */
  private boolean addRecovery(ProbedCrash crash, CrashKey key, List<RecoveredCrash> recovered) {
    RecoveredCrash result =
        cost >= MAX_COST
            ? null
            : recoverer.runTrial(() -> recoverer.recoverCrash(crash, key)).orElse(null);
    if (result == null) {
      return false;
    }
    RecoveredState state = result.recovery().state();
    cost += CRASH_COST + (state == null ? 0 : state.entries().size());
    recovered.add(result);
    return true;
  }

  /** The call decides the state of the peers and of the network at the crash. */
  private static List<StateProperty> listRunProperties(RecoveredCrash crash) {
    CallAddress address = crash.crash().crashPoint().address();
    return !crash.mayBeCorrect()
        ? List.of(new StateProperty(crash.symptomId().hashCode(), address))
        : List.of(
            new StateProperty(crash.hashState(), address),
            new StateProperty(crash.hashOutcome(), "files"));
  }

  /** Returns few of {@code crashes} that together have every property of each recovered state. */
  private static List<RecoveredCrash> selectCoveringCrashes(List<RecoveredCrash> crashes) {
    List<Set<StateProperty>> uncovered =
        crashes.stream().map(CrashSelector::listRecoveryProperties).toList();
    List<RecoveredCrash> selected = new ArrayList<>();
    while (uncovered.stream().anyMatch(properties -> !properties.isEmpty())) {
      int bestIndex = 0;
      for (int index = 1; index < crashes.size(); index++) {
        if (uncovered.get(index).size() > uncovered.get(bestIndex).size()) {
          bestIndex = index;
        }
      }
      selected.add(crashes.get(bestIndex));
      Set<StateProperty> covered = Set.copyOf(uncovered.get(bestIndex));
      uncovered.forEach(properties -> properties.removeAll(covered));
    }
    return selected;
  }

  /** Lists what a second crash can depend on. */
  private static Set<StateProperty> listRecoveryProperties(RecoveredCrash crash) {
    CapturedCrashPoint point = crash.crash().crashPoint();
    List<Object> properties = new ArrayList<>(crash.recovery().traitHashes());
    properties.add(crash.crash().effect().kind());
    properties.add(point.stepIndex());
    properties.add(CrashKey.Promises.create(point));
    return properties.stream()
        .map(property -> new StateProperty(crash.hashState(), property))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * Returns the crashes with a symptom, except those that lose all that another crash with the same
   * state loses. A crash that loses nothing stands only for those at its own call.
   */
  private static List<RecoveredCrash> selectMinimalLosses(List<RecoveredCrash> crashes) {
    Map<Long, List<RecoveredCrash>> selectedByState = new HashMap<>();
    List<RecoveredCrash> selected = new ArrayList<>();
    for (RecoveredCrash crash :
        crashes.stream()
            .filter(RecoveredCrash::hasSymptom)
            .sorted(Comparator.comparingInt(crash -> crash.lostEffectHashes().size()))
            .toList()) {
      List<RecoveredCrash> equalStates =
          selectedByState.computeIfAbsent(crash.hashState(), hash -> new ArrayList<>());
      if (equalStates.stream().noneMatch(other -> explainsCrash(other, crash))) {
        equalStates.add(crash);
        selected.add(crash);
      }
    }
    return selected;
  }

  private static boolean explainsCrash(RecoveredCrash smaller, RecoveredCrash larger) {
    return smaller.lostEffectHashes().isEmpty()
        ? smaller.crash().crashPoint().address().equals(larger.crash().crashPoint().address())
        : larger.lostEffectHashes().containsAll(smaller.lostEffectHashes());
  }

  /**
   * Returns a run for each distinct disk and promises, where recovery alone is no evidence. Of
   * equal crashes the last is run, because below the claim level LOG the key lacks promises that
   * the node has made to its peers and clients.
   */
  List<CorpusCandidate> selectDistinctCrashes(List<ProbedCrash> crashes) {
    Map<CrashKey, ProbedCrash> lastCrashesByKey = new HashMap<>();
    crashes.forEach(crash -> lastCrashesByKey.put(recoverer.createKey(crash), crash));
    IdentityHashMap<ProbedCrash, StateKey> selected = new IdentityHashMap<>();
    lastCrashesByKey.values().forEach(crash -> selected.put(crash, StateKey.NONE));
    return listCandidates(crashes, selected);
  }

  /**
   * Returns the last crash of each context and {@link RecoveredCrash#hashPath path}, and each
   * possible cause of a wrong recovery. The campaign makes one run for each key, whichever first
   * crash led to it.
   *
   * @param contextHasher returns a hash of the scenario, its progress and the node's promises
   */
  List<CorpusCandidate> selectDistinctPaths(
      List<ProbedCrash> crashes,
      ToLongFunction<ProbedCrash> contextHasher,
      UnaryOperator<List<ProbedCrash>> auditChooser) {
    Map<CrashKey, ProbedCrash> lastCrashesByKey = new LinkedHashMap<>();
    for (ProbedCrash crash : crashes) {
      CrashKey key = recoverer.createKey(crash);
      // The removal keeps the values in the order of the run.
      lastCrashesByKey.remove(key);
      lastCrashesByKey.put(key, crash);
    }
    IdentityHashMap<ProbedCrash, StateKey> selected = new IdentityHashMap<>();
    List<RecoveredCrash> recovered = new ArrayList<>();
    lastCrashesByKey.forEach(
        (key, crash) -> {
          if (!addRecovery(crash, key, recovered)) {
            selected.put(crash, StateKey.NONE);
          }
        });
    Map<StateKey, ProbedCrash> lastCrashesByPath = new HashMap<>();
    for (RecoveredCrash crash : recovered) {
      lastCrashesByPath.put(
          createSharedKey(contextHasher.applyAsLong(crash.crash()), crash.hashPath()),
          crash.crash());
    }
    for (RecoveredCrash crash : selectMinimalLosses(recovered)) {
      selected.put(
          crash.crash(),
          createSharedKey(
              contextHasher.applyAsLong(crash.crash()),
              Digests.combine(crash.hashPath(), hashCause(crash))));
    }
    lastCrashesByPath.forEach((runKey, crash) -> selected.putIfAbsent(crash, runKey));
    return addAuditedCrashes(crashes, selected, auditChooser);
  }

  /**
   * Returns a run for each new outcome of a correct recovery, and for each possible cause of a
   * wrong one. The campaign makes one run for each key, whichever first crash led to it.
   *
   * @param first null unless the cluster recovered from the first crash as the node alone did; the
   *     cluster then runs every distinct crash
   * @param scenarioHash separates the keys of profiles and timings
   * @param auditChooser draws those of the skipped crashes that are run nevertheless
   */
  List<CorpusCandidate> selectSecondCrashes(
      List<ProbedCrash> crashes,
      @Nullable RecoveredCrash first,
      long scenarioHash,
      UnaryOperator<List<ProbedCrash>> auditChooser) {
    Set<CrashKey> keys = new HashSet<>();
    IdentityHashMap<ProbedCrash, StateKey> selected = new IdentityHashMap<>();
    List<RecoveredCrash> recovered = new ArrayList<>();
    for (ProbedCrash crash : crashes) {
      CrashKey key = recoverer.createKey(crash);
      if (!keys.add(key)) {
        continue;
      }
      if (first == null || !addRecovery(crash, key, recovered)) {
        selected.put(crash, StateKey.NONE);
      }
    }
    Set<Long> outcomes = new HashSet<>(first == null ? Set.of() : Set.of(first.hashOutcome()));
    for (RecoveredCrash crash : recovered) {
      if (crash.mayBeCorrect() && outcomes.add(crash.hashOutcome())) {
        selected.put(crash.crash(), createSharedKey(scenarioHash, crash.hashOutcome()));
      }
    }
    return completeSelection(crashes, recovered, selected, scenarioHash, auditChooser);
  }

  /**
   * Replaces {@link #selectSecondCrashes} for a server whose recovery only its clients can judge.
   * Of the crashes with one outcome, the last has broken every promise that an earlier one has.
   *
   * @param operationCounter returns the client operations that ended before a crash
   */
  List<CorpusCandidate> selectUnjudgedCrashes(
      List<ProbedCrash> crashes,
      long scenarioHash,
      ToLongFunction<ProbedCrash> operationCounter,
      UnaryOperator<List<ProbedCrash>> auditChooser) {
    IdentityHashMap<ProbedCrash, StateKey> selected = new IdentityHashMap<>();
    List<RecoveredCrash> recovered = new ArrayList<>();
    for (ProbedCrash crash : crashes) {
      if (!addRecovery(crash, recoverer.createKey(crash), recovered)) {
        selected.put(crash, StateKey.NONE);
      }
    }
    Map<Long, ProbedCrash> lastCrashesByOutcome = new HashMap<>();
    recovered.stream()
        .filter(crash -> !crash.hasSymptom())
        .forEach(crash -> lastCrashesByOutcome.put(crash.hashOutcome(), crash.crash()));
    lastCrashesByOutcome.forEach(
        (outcome, crash) ->
            selected.put(
                crash,
                createSharedKey(
                    scenarioHash, Digests.combine(outcome, operationCounter.applyAsLong(crash)))));
    return completeSelection(crashes, recovered, selected, scenarioHash, auditChooser);
  }

  /** Adds the causes of the wrong recoveries, and the audited crashes, to {@code selected}. */
  private static List<CorpusCandidate> completeSelection(
      List<ProbedCrash> crashes,
      List<RecoveredCrash> recovered,
      IdentityHashMap<ProbedCrash, StateKey> selected,
      long scenarioHash,
      UnaryOperator<List<ProbedCrash>> auditChooser) {
    for (RecoveredCrash crash : selectMinimalLosses(recovered)) {
      selected.put(crash.crash(), createSharedKey(scenarioHash, hashCause(crash)));
    }
    return addAuditedCrashes(crashes, selected, auditChooser);
  }

  private static List<CorpusCandidate> addAuditedCrashes(
      List<ProbedCrash> crashes,
      IdentityHashMap<ProbedCrash, StateKey> selected,
      UnaryOperator<List<ProbedCrash>> auditChooser) {
    auditChooser
        .apply(crashes.stream().filter(crash -> !selected.containsKey(crash)).toList())
        .forEach(crash -> selected.put(crash, StateKey.NONE));
    return listCandidates(crashes, selected);
  }

  private static long hashCause(RecoveredCrash crash) {
    CallAddress address = crash.crash().crashPoint().address();
    return Digests.combine(
        crash.hashState(),
        crash.lostEffectHashes().isEmpty()
            ? Digests.combine(CrashContext.hashCall(address), address.occurrence())
            : CrashRecoverer.sumHashes(crash.lostEffectHashes()));
  }

  private static StateKey createSharedKey(long scenarioHash, long hash) {
    long key = Digests.combine(scenarioHash, hash);
    return new StateKey(key, key);
  }

  /** Keeps the order of {@code crashes}, which is that of a sweep's rows. */
  private static List<CorpusCandidate> listCandidates(
      List<ProbedCrash> crashes, IdentityHashMap<ProbedCrash, StateKey> selected) {
    return crashes.stream()
        .filter(selected::containsKey)
        .map(crash -> createCandidate(crash, Objects.requireNonNull(selected.get(crash))))
        .toList();
  }

  static CorpusCandidate createCandidate(ProbedCrash crash, StateKey runKey) {
    CapturedCrashPoint point = crash.crashPoint();
    return new CorpusCandidate(
        runKey, new Fault(point.address(), crash.effect()), point.stepIndex());
  }
}
