package io.crashpoint.cli;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.Answer;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.RunPosition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs a scenario at claim level LOG, and judges each recovery at every lower level too. Each level
 * gets the events that {@link ReducedClaimsTarget} would report, so all levels judge the same
 * crash.
 */
final class LevelComparison {
  static final Set<ClaimLevel> LOWER_LEVELS =
      EnumSet.range(ClaimLevel.STATE_MACHINE, ClaimLevel.MESSAGES);

  private static final Message UNDECODED = new Message(Message.Kind.OTHER, 0, 0, 0, false);

  /** The checks of {@code state}, the result of {@code crash}, at LOG and at {@code level}. */
  record CheckPair(
      String crash,
      RecoveredState state,
      ClaimLevel level,
      RecoveryCheck log,
      RecoveryCheck lower) {
    boolean isFalsePass() {
      return (log.data() == Answer.INCORRECT && lower.data() == Answer.CORRECT)
          || (log.voters() == Answer.INCORRECT && lower.voters() == Answer.CORRECT);
    }
  }

  private record NodeDisk(int node, long fingerprint) {}

  private final Scenario scenario;
  private final Consumer<CheckPair> pairListener;
  private final List<ReducedTrace> traces = new ArrayList<>();
  private final Map<NodeDisk, Optional<RecoveredState>> statesByDisk = new HashMap<>();

  /** The run's history in order. No recovery can be probed while the run is in progress. */
  private final List<Runnable> actions = new ArrayList<>();

  private LevelComparison(LoadedTarget target, Scenario scenario, Consumer<CheckPair> listener) {
    this.scenario = scenario;
    pairListener = listener;
    LOWER_LEVELS.forEach(level -> traces.add(new ReducedTrace(target, scenario, level)));
  }

  /**
   * Reports a pair for each level and each recovery of the run, and for each class of loss at every
   * {@code pointInterval}-th mutating storage call. The scenario must have one group.
   */
  static void compareLevels(
      LoadedTarget target, Scenario scenario, int pointInterval, Consumer<CheckPair> listener) {
    LevelComparison comparison = new LevelComparison(target, scenario, listener);
    Simulation.runScenario(target, scenario, comparison.createListener(pointInterval));
    comparison.actions.forEach(Runnable::run);
  }

  private RunListener createListener(int pointInterval) {
    return new RunListener() {
      private int pointCount;

      @Override
      public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
        actions.add(() -> traces.forEach(trace -> trace.recordEvent(node, incarnation, event)));
      }

      @Override
      public void onRecovery(int node, RecoveredState state, RecoveryCheck check) {
        actions.add(() -> reportPairs("a crash of the run", node, state, check));
      }

      @Override
      public void onCrashPoint(CrashPoint point) {
        if (point.address().call().isMutation() && pointCount++ % pointInterval == 0) {
          CapturedCrashPoint captured =
              CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0));
          actions.add(() -> probePoint(captured));
        }
      }
    };
  }

  private void probePoint(CapturedCrashPoint point) {
    int node = point.address().node();
    for (FaultEffect effect :
        CrashContext.listCrashes(point.disk(), scenario.settings().getDiskModel())) {
      DiskImage image =
          point.disk().createImage(scenario.settings().getDiskModel(effect.kind()), effect.loss());
      statesByDisk
          .computeIfAbsent(
              new NodeDisk(node, image.getFingerprint()),
              disk ->
                  Optional.ofNullable(
                      IsolatedNode.probeRecovery(
                              point.nextSetup(),
                              node,
                              image,
                              point.roles(),
                              point.time().addDowntime(effect),
                              /* capturePoints= */ false)
                          .state()))
          .ifPresent(
              state ->
                  reportPairs(
                      point.address() + " " + effect,
                      node,
                      state,
                      point.validator().checkRecovery(point.obligation(), state)));
    }
  }

  private void reportPairs(String crash, int node, RecoveredState state, RecoveryCheck logCheck) {
    for (ReducedTrace trace : traces) {
      TraceValidator validator = trace.validator.getNewestValidator();
      RecoveryCheck check = validator.checkRecovery(validator.captureObligation(node), state);
      pairListener.accept(new CheckPair(crash, state, trace.level, logCheck, check));
    }
  }

  /** The run's trace without the claims and message kinds above {@code level}. */
  private static final class ReducedTrace {
    final ClaimLevel level;
    final TraceValidator validator;
    private final Set<LogEntry> requestedEntries = new HashSet<>();
    private final long[] sequences = new long[NodeSet.MAX_NODE_COUNT];
    private final Map<Integer, TreeMap<Long, Configuration>> uncommittedByNode = new HashMap<>();

    ReducedTrace(LoadedTarget target, Scenario scenario, ClaimLevel level) {
      this.level = level;
      validator =
          new TraceValidator(
              target.getTarget().getProtocolProfile().withClaimLevel(level),
              Simulation.getInitialConfiguration(scenario),
              /* totallyOrdered= */ true);
    }

    void recordEvent(int node, int incarnation, Event event) {
      if (event instanceof Event.Started) {
        sequences[node] = 0;
        uncommittedByNode.put(node, new TreeMap<>());
      }
      // No listener sees a membership request, so its entries stand for it.
      if (event instanceof Event.EntryAppended appended
          && appended.entry().configuration() != null) {
        requestConfiguration(node, appended.entry());
      }
      for (Event reduced : reduceEvent(uncommittedByNode.get(node), event)) {
        validator.accept(node, incarnation, sequences[node]++, reduced);
      }
    }

    private void requestConfiguration(int node, LogEntry entry) {
      if (requestedEntries.add(entry)) {
        Configuration requested = Objects.requireNonNull(entry.configuration());
        validator
            .getNewestValidator()
            .recordMembershipRequest(node, requested.voters() | requested.learners());
      }
    }

    private List<Event> reduceEvent(TreeMap<Long, Configuration> uncommitted, Event event) {
      boolean decoded = level.includes(ClaimLevel.MESSAGES);
      if (event instanceof Event.MessageSent sent && !decoded) {
        return List.of(new Event.MessageSent(sent.messageId(), sent.receiver(), UNDECODED));
      } else if (event instanceof Event.MessageReceived received && !decoded) {
        return List.of(
            new Event.MessageReceived(received.messageId(), received.sender(), UNDECODED));
      } else if (event instanceof Event.Recovered recovered) {
        recovered.state().entries().forEach(entry -> addEntry(uncommitted, entry));
      } else if (event instanceof Event.EntryAppended appended) {
        addEntry(uncommitted, appended.entry());
      } else if (event instanceof Event.LogTruncated truncated) {
        uncommitted.tailMap(truncated.firstRemovedIndex()).clear();
      } else if (event instanceof Event.InstallFinished) {
        uncommitted.clear();
      } else if (event instanceof Event.Committed committed && level.includes(ClaimLevel.VOTERS)) {
        List<Event> applied = new ArrayList<>();
        Map<Long, Configuration> configurations = uncommitted.headMap(committed.index(), true);
        configurations.forEach(
            (index, voters) -> applied.add(new Event.ConfigurationApplied(index, voters)));
        configurations.clear();
        return applied;
      } else if (event instanceof Event.BecameLeader || event instanceof Event.SteppedDown) {
        return level.includes(ClaimLevel.LEADERS) ? List.of(event) : List.of();
      }
      return event instanceof Event.Claim ? List.of() : List.of(event);
    }

    private static void addEntry(Map<Long, Configuration> uncommitted, LogEntry entry) {
      if (entry.configuration() != null) {
        uncommitted.put(entry.index(), entry.configuration());
      }
    }
  }
}
