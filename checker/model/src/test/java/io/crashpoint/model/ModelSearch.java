package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;

import io.crashpoint.model.SearchSteps.Step;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Breadth-first search of every behaviour that the validator permits in a small cluster. The search
 * proposes legal and illegal steps alike, so the model's rules are its only guards. The rules that
 * state the promises directly are off; the promises are checked here, on the scripts' own logs.
 * With a rollback, which no rule about a single step can guard against, those rules are on, and the
 * search shows that they reject every broken promise.
 */
final class ModelSearch {
  /** The steps that a search proposes, beside elections, replication and commits. */
  enum Mode {
    /** Crashes and installs. With four nodes, the voters may change from A,B,C to A,B,D. */
    CRASH,
    /** The same, with rollbacks in place of crashes. */
    ROLLBACK,
    /**
     * Leaders of four voters remove different voters, directly or through a joint configuration.
     */
    COMPETING_CHANGES,
    /** Nodes erase their votes, or replace them with any node. */
    VOTE_REPLACEMENT
  }

  /** A leads term 1 at the start. */
  record Bounds(int nodeCount, int maxTerm, int maxCrashCount, int maxStepCount, Mode mode) {
    boolean rollback() {
      return mode == Mode.ROLLBACK;
    }
  }

  /** {@code counterexample} is empty if the promises hold in every state. */
  record Result(
      int stateCount,
      int stepCount,
      boolean exhausted,
      List<String> counterexample,
      Set<String> reachedSteps) {}

  /** The longest log that was committed, and the highest index committed by each term. */
  private record State(
      State parent,
      Step step,
      Script script,
      List<LogEntry> saved,
      List<Integer> savedIndexes,
      List<Set<LogEntry>> synced,
      int crashCount) {}

  private record Successor(State state, List<Object> key, String brokenPromise) {}

  private final Bounds bounds;
  private final Set<Rule> guards = EnumSet.allOf(Rule.class);

  ModelSearch(Bounds bounds, Set<Rule> removedGuards) {
    this.bounds = bounds;
    guards.removeAll(removedGuards);
    if (!bounds.rollback()) {
      guards.removeAll(Set.of(Rule.SAVED_ENTRY_LOST, Rule.TWO_LEADERS));
    }
  }

  Result searchStates() {
    Script first =
        bounds.mode() == Mode.COMPETING_CHANGES
            ? new Script(ProtocolProfile.JOINT_CONSENSUS, Scenarios.ABCD, 4).electLeader(A, 1, B, C)
            : new Script(ProtocolProfile.JOINT_CONSENSUS, ABC, bounds.nodeCount())
                .electLeader(A, 1, B);
    List<State> level = List.of(createState(null, null, first));
    Set<List<Object>> visited = new HashSet<>();
    Set<String> reachedSteps = new TreeSet<>();
    int stepCount = 0;
    for (; !level.isEmpty() && stepCount < bounds.maxStepCount(); stepCount++) {
      List<Successor> successors =
          level.parallelStream()
              .flatMap(this::expandState)
              .filter(next -> next.brokenPromise() != null || !visited.contains(next.key()))
              .toList();
      level = new ArrayList<>();
      for (Successor next : successors) {
        reachedSteps.add(next.state().step().name());
        if (next.brokenPromise() != null) {
          return new Result(visited.size(), stepCount + 1, false, formatPath(next), reachedSteps);
        } else if (visited.add(next.key())) {
          level.add(next.state());
        }
      }
    }
    return new Result(visited.size(), stepCount, level.isEmpty(), List.of(), reachedSteps);
  }

  private static List<String> formatPath(Successor last) {
    List<String> path = new ArrayList<>(List.of(last.brokenPromise()));
    for (State state = last.state(); state.step() != null; state = state.parent()) {
      path.add(
          0,
          state.step().name()
              + "("
              + NodeSet.formatNode(state.step().node())
              + ", "
              + state.step().argument()
              + ")");
    }
    return path;
  }

  private Stream<Successor> expandState(State state) {
    return new SearchSteps(bounds)
        .listSteps(state.script(), state.crashCount()).stream()
            .map(step -> tryStep(state, step))
            .filter(Objects::nonNull);
  }

  private Successor tryStep(State parent, Step step) {
    var script = new Script(parent.script());
    step.action().accept(script);
    var validator =
        new TraceValidator(
            new Model(script.profile, script.initial, new History(script.initial), true, guards));
    replayPath(parent, validator);
    for (TraceRecord record : script.records) {
      record.sendTo(validator);
      if (validator.getFirstViolation() != null) {
        return null;
      }
    }
    // A leader may lack an entry that an earlier term saves later, which only the final check sees.
    if (bounds.rollback()
        && guards.contains(Rule.SAVED_ENTRY_LOST)
        && validator.finishTrace().verdict() == Verdict.VIOLATION) {
      return null;
    }
    State state = createState(parent, step, script);
    return new Successor(state, createKey(state, validator), findBrokenPromise(state));
  }

  private static void replayPath(State state, TraceValidator validator) {
    if (state != null) {
      replayPath(state.parent(), validator);
      state.script().records.forEach(record -> record.sendTo(validator));
    }
  }

  private State createState(State parent, Step step, Script script) {
    List<LogEntry> saved = parent == null ? List.of() : parent.saved();
    List<Integer> savedIndexes =
        new ArrayList<>(
            parent == null ? Collections.nCopies(bounds.maxTerm() + 1, 0) : parent.savedIndexes());
    List<Set<LogEntry>> synced =
        new ArrayList<>(
            parent == null ? Collections.nCopies(bounds.nodeCount(), Set.of()) : parent.synced());
    int crashCount = parent == null ? 0 : parent.crashCount();
    for (TraceRecord record : script.records) {
      ScriptNode node = script.nodes[record.node()];
      if (record.event() instanceof Event.Committed) {
        saved = node.commitIndex > saved.size() ? node.log.subList(0, node.commitIndex) : saved;
        savedIndexes.set((int) node.term, node.commitIndex);
      } else if (record.event() instanceof Event.Crashed) {
        crashCount++;
      } else if (record.event() instanceof Event.LogDurable
          || record.event() instanceof Event.InstallFinished
          || record.event() instanceof Event.Recovered) {
        synced.set(
            record.node(),
            Stream.concat(synced.get(record.node()).stream(), node.log.stream())
                .collect(Collectors.toSet()));
      }
    }
    return new State(parent, step, script, saved, savedIndexes, synced, crashCount);
  }

  /** The key holds the model's hidden state too, because that decides which steps it permits. */
  private static List<Object> createKey(State state, TraceValidator validator) {
    var text = new StringBuilder();
    for (int id = 0; id < state.script().nodes.length; id++) {
      ScriptNode node = state.script().nodes[id];
      NodeState model = validator.getNode(id);
      var otherHistories =
          Objects.requireNonNullElse(model.promises.otherHistories, List.<Entry>of());
      for (long value :
          new long[] {
            node.term,
            node.votedFor,
            node.leader ? 1 : 0,
            node.commitIndex,
            node.snapshotIndex,
            node.install == null ? 0 : node.install.size(),
            model.log.durable.index,
            model.promises.requiredDurable.index,
            model.promises.acknowledged.index,
            model.vote.receivedTerm,
            node.log.size(),
            model.promises.otherHistories == null ? -1 : otherHistories.size()
          }) {
        text.append((char) (value + 1));
      }
      node.log.forEach(
          entry ->
              text.append((char) entry.term())
                  .append(
                      (char)
                          (entry.configuration() == null
                              ? 0
                              : 1 + entry.configuration().outgoingVoters())));
      otherHistories.forEach(
          entry -> text.append((char) entry.index).append((char) entry.term.number));
      for (int peer = 0; node.leader && peer < state.script().nodes.length; peer++) {
        text.append((char) model.matchIndexes[peer]);
      }
    }
    return List.of(text.toString(), state.saved(), state.savedIndexes(), state.crashCount());
  }

  private static String findBrokenPromise(State state) {
    Script script = state.script();
    for (ScriptNode node : script.nodes) {
      int savedIndex =
          node.leader ? Collections.max(state.savedIndexes().subList(0, (int) node.term)) : 0;
      if (!Script.isPrefix(node.log.subList(0, node.commitIndex), state.saved())
          || !Script.isPrefix(state.parent().saved(), state.saved())) {
        return "promise 1: two entries were saved at one index";
      } else if (!Script.isPrefix(state.saved().subList(0, savedIndex), node.log)) {
        return "promise 1: a leader lacks a saved entry";
      }
    }
    ScriptNode actor = script.nodes[state.step().node()];
    Event last = script.records.get(script.records.size() - 1).event();
    if (last instanceof Event.Committed && !isSyncedOnQuorum(state, actor)) {
      return "promise 1: an entry was saved before a majority of every voter set synced it";
    } else if (last instanceof Event.Recovered recovered) {
      RecoveredState result = recovered.state();
      if (!result
          .entries()
          .equals(actor.log.subList((int) result.logStartIndex() - 1, actor.log.size()))) {
        return "promise 2: the snapshot and the log are not one history";
      } else if (!result.configuration().equals(script.getConfiguration(actor.log))) {
        return "promise 2: the voters are not the newest configuration";
      }
    }
    return null;
  }

  private static boolean isSyncedOnQuorum(State state, ScriptNode leader) {
    LogEntry entry = leader.log.get(leader.commitIndex - 1);
    return entry.index() <= state.parent().saved().size()
        || Stream.of(leader.configuration.voters(), leader.configuration.outgoingVoters())
            .map(NodeSet::toArray)
            .allMatch(
                voters ->
                    voters.length == 0
                        || 2
                                * Arrays.stream(voters)
                                    .filter(voter -> state.synced().get(voter).contains(entry))
                                    .count()
                            > voters.length);
  }
}
