package io.crashpoint.model.validation;

import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks one node's recoveries against its own events, up to each {@link Event.DiskPositionRead}. A
 * volume snapshot can erase what only a peer has recorded, but not what precedes that position.
 */
final class OwnTraceCheck {
  private final int nodeId;

  /** By the incarnation that read it. */
  private final Map<Integer, Event.DiskPositionRead> positions = new HashMap<>();

  /** By incarnation: the first sequence number that the next disk may not reflect. */
  private final Map<Long, Long> endSequences = new HashMap<>();

  /** Consecutive numbers tell the validator that no start lies between two incarnations. */
  private final Map<Integer, Integer> recordedNumbers = new HashMap<>();

  private OwnTraceCheck(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the violations that some node's own events prove, or else {@code inconclusive}. */
  static ValidationResult refineVerdict(
      ValidationResult inconclusive, TraceManifest manifest, UnorderedValidator.TraceSource source)
      throws IOException {
    Map<Integer, OwnTraceCheck> checks = new TreeMap<>();
    source.readEvents(
        (node, incarnation, sequence, event) -> {
          if (event instanceof Event.DiskPositionRead position) {
            OwnTraceCheck check = checks.computeIfAbsent(node, OwnTraceCheck::new);
            check.positions.put(incarnation, position);
            check.endSequences.merge(
                position.storedIncarnation(), position.storedSequence(), Math::min);
          }
        });
    List<Violation> violations = new ArrayList<>();
    for (OwnTraceCheck check : checks.values()) {
      UnorderedValidator.validateCluster(
              manifest, sink -> source.readEvents(check.new Filter(sink)))
          .violations()
          .forEach(violation -> violations.add(check.restoreIncarnation(violation)));
    }
    return violations.isEmpty()
        ? inconclusive
        : new ValidationResult(
            Verdict.VIOLATION,
            violations,
            inconclusive.coverage(),
            inconclusive.undecidedReasons());
  }

  private Violation restoreIncarnation(Violation violation) {
    return new Violation(
        violation.rule(),
        violation.node(),
        recordedNumbers.getOrDefault(violation.incarnation(), violation.incarnation()),
        violation.sequence(),
        violation.message(),
        violation.cause(),
        violation.data(),
        violation.voters(),
        violation.expectedData(),
        violation.actualData(),
        violation.expectedVoters(),
        violation.actualVoters());
  }

  /** Passes on the node's events, with a retained disk at each start that continues the last. */
  private final class Filter implements EventSink {
    private final EventSink sink;
    private int recordedNumber;
    private int number;
    private boolean retained;

    Filter(EventSink sink) {
      this.sink = sink;
    }

    @Override
    public void accept(int node, int incarnation, long sequence, Event event) {
      if (node != nodeId) {
        return;
      }
      if (incarnation != recordedNumber) {
        Event.DiskPositionRead position = positions.get(incarnation);
        retained = position != null && position.storedIncarnation() == recordedNumber;
        number = retained ? number + 1 : incarnation;
        recordedNumber = incarnation;
        recordedNumbers.put(number, incarnation);
      }
      if (event instanceof Event.Started) {
        sink.accept(
            node,
            number,
            sequence,
            retained ? new Event.Started(Event.DiskOrigin.RETAINED) : event);
      } else if (sequence < endSequences.getOrDefault((long) incarnation, Long.MAX_VALUE)) {
        sink.accept(node, number, sequence, event);
      }
    }
  }
}
