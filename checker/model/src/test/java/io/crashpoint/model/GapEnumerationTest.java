package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Compares the gap logic with brute force. Follower B takes every sequence of a few steps; a trace
 * with dropped events is explainable if some sequence that the complete model accepts fills them.
 */
class GapEnumerationTest {
  private static final int MAX_LENGTH = Integer.getInteger("crashpoint.gap.length", 5);
  private static final char DROPPED = '?';
  private static final double DROP_RATE = 0.01;

  /** B holds index 1. At index 2, A holds an entry of term 1, and C has committed one of term 2. */
  private final Script context =
      new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
          .electLeader(A, 1, C, D)
          .saveEntries(A, B, C, D, E)
          .proposeCommand(A)
          .electLeader(C, 2, D, E)
          .saveEntries(C, D, E);

  /** A lower-case step is one event, which may be dropped; an upper-case step is a restart. */
  private final Map<Character, Consumer<Script>> steps = new TreeMap<>();

  private final Set<String> explainable = new HashSet<>();
  private final Set<String> fromBadTraces = new TreeSet<>();

  GapEnumerationTest() {
    List<LogEntry> oldLog = context.nodes[A].log;
    List<LogEntry> newLog = context.nodes[C].log;
    SnapshotMetadata snapshot = context.getMetadata(newLog);
    addEvent('a', new Event.EntryAppended(oldLog.get(1), 1));
    addEvent('b', new Event.EntryAppended(newLog.get(1), 1));
    addEvent('d', new Event.LogDurable(2, 1));
    addEvent('e', new Event.LogDurable(2, 2));
    addEvent('j', new Event.MessageSent(1, A, new Message(Kind.APPEND_RESPONSE, 1, 2, 0, true)));
    addEvent('k', new Event.MessageSent(2, C, new Message(Kind.APPEND_RESPONSE, 2, 2, 0, true)));
    addEvent(
        'r', new Event.MessageReceived(3, C, new Message(Kind.APPEND_REQUEST, 2, 2, 2, false)));
    addEvent('t', new Event.LogTruncated(2));
    addEvent('v', new Event.VoteDurable(2, NodeSet.NO_NODE));
    addEvent('c', new Event.Committed(2));
    addEvent('i', new Event.InstallStarted(snapshot));
    addEvent('f', new Event.InstallFinished(snapshot, 2));
    addRestart('N', oldLog.subList(0, 1), 1);
    addRestart('O', oldLog.subList(0, 1), 2);
    addRestart('P', oldLog, 1);
    addRestart('Q', oldLog, 2);
    addRestart('R', newLog, 2);
  }

  private void addEvent(char name, Event event) {
    steps.put(name, script -> script.emitEvent(B, event));
  }

  private void addRestart(char name, List<LogEntry> log, long term) {
    steps.put(
        name,
        script ->
            script.crashNode(B).startNode(B).recoverNode(B, log, 0, state -> state.term = term));
  }

  private Script createTrace(String names) {
    var script = new Script(context);
    script.records.addAll(context.records);
    for (char name : names.toCharArray()) {
      steps.getOrDefault(name, gap -> gap.nodes[B].sequence++).accept(script);
    }
    return script;
  }

  private void enumerateTraces(String prefix) {
    for (char name : steps.keySet()) {
      String trace = prefix + name;
      boolean good = createTrace(trace).validateInOrder().getFirstViolation() == null;
      addDropPatterns(trace, 0, good ? explainable : fromBadTraces);
      if (good && trace.length() < MAX_LENGTH) {
        enumerateTraces(trace);
      }
    }
  }

  /** Keeps the last step: a trace that ends in a gap is a shorter trace. */
  private static void addDropPatterns(String trace, int fromIndex, Set<String> patterns) {
    patterns.add(trace);
    for (int index = fromIndex; index < trace.length() - 1; index++) {
      if (Character.isLowerCase(trace.charAt(index))) {
        addDropPatterns(
            trace.substring(0, index) + DROPPED + trace.substring(index + 1), index + 1, patterns);
      }
    }
  }

  private boolean isRejected(String pattern) {
    Script script = createTrace(pattern);
    Verdict verdict = script.validateByNode(script.records).verdict();
    assertThat(verdict).as(pattern).isNotEqualTo(Verdict.PASS);
    return verdict == Verdict.VIOLATION;
  }

  private static long countDrops(String pattern) {
    return pattern.chars().filter(name -> name == DROPPED).count();
  }

  private static double sumProbabilities(List<String> patterns) {
    return patterns.stream().mapToDouble(pattern -> Math.pow(DROP_RATE, countDrops(pattern))).sum();
  }

  @Test
  void rejectsOnlyTracesThatNoFillingExplains() {
    enumerateTraces("");
    assertThat(
            explainable.parallelStream()
                .filter(this::isRejected)
                .sorted(Comparator.comparing(String::length))
                .limit(20))
        .isEmpty();
    fromBadTraces.removeAll(explainable);
    List<String> contradictory = List.copyOf(fromBadTraces);
    List<String> missed =
        contradictory.parallelStream().filter(pattern -> !isRejected(pattern)).toList();
    System.out.println(explainable.size() + " explainable traces");
    for (int dropCount = 0; dropCount < MAX_LENGTH; dropCount++) {
      int count = dropCount;
      Predicate<String> hasCount = pattern -> countDrops(pattern) == count;
      System.out.println(
          count
              + " dropped: "
              + contradictory.stream().filter(hasCount).count()
              + " contradictory, "
              + missed.stream().filter(hasCount).count()
              + " missed, such as "
              + missed.stream()
                  .filter(hasCount)
                  .sorted(Comparator.comparing(String::length))
                  .limit(5)
                  .toList());
    }
    double missRate = sumProbabilities(missed) / sumProbabilities(contradictory);
    System.out.println("missed at a drop rate of " + DROP_RATE + ": " + missRate);
    assertThat(missRate).isLessThan(0.05);
  }
}
