package io.crashpoint.model.linearizability;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: the operations of client processes on each key have a sequential order that respects
 * real time. An operation with an unknown result takes effect at most once, at any later time.
 */
public final class ClientHistoryRules {
  /** The position of a response in the trace. */
  private record Position(int node, int incarnation, long sequence) {}

  private final Model model;
  private final Map<String, KeyHistory> historiesByKey = new TreeMap<>();
  private final Map<String, Position> lastResponsesByKey = new HashMap<>();
  private final Map<Long, KeyHistory.Call> pendingCalls = new HashMap<>();
  private final Set<List<String>> writtenValues = new HashSet<>();

  /** For each key with an acknowledged write, the time of the first acknowledgement. */
  private final Map<String, Long> firstWriteTimes = new HashMap<>();

  private final NavigableSet<Long> powerLossTimes = new TreeSet<>();
  private @Nullable ClientAnomaly firstAnomaly;
  private long time;
  private long acknowledgedWriteCount;
  private boolean writeRead;
  private boolean operationSkipped;

  public ClientHistoryRules(Model model) {
    this.model = model;
  }

  /** A power loss only selects the sub-case, so that its mute hides no stale read. */
  public void recordPowerLoss() {
    powerLossTimes.add(time++);
  }

  public void recordRequest(Event.OperationStarted request) {
    if (skipOperation()) {
      return;
    }
    if (!request.value().isEmpty() && !writtenValues.add(List.of(request.key(), request.value()))) {
      throw new IllegalArgumentException(
          "value '%s' is written to key '%s' twice".formatted(request.value(), request.key()));
    }
    KeyHistory history =
        historiesByKey.computeIfAbsent(request.key(), key -> new KeyHistory(powerLossTimes));
    if (pendingCalls.put(request.callId(), history.addRequest(request, time++)) != null) {
      throw new IllegalArgumentException("call_id " + request.callId() + " is started twice");
    }
  }

  /** Checks {@code response}; throws {@link Model.Rejection} if the history has no order. */
  public void checkResponse(NodeState client, Event.OperationEnded response) {
    if (skipOperation()) {
      return;
    }
    KeyHistory.Call call = pendingCalls.remove(response.callId());
    if (call == null) {
      throw new IllegalArgumentException("call_id " + response.callId() + " is not pending");
    }
    if (response.result() == Event.OperationResult.UNKNOWN) {
      return;
    }
    String key = call.request.key();
    KeyHistory history =
        historiesByKey.computeIfAbsent(key, absent -> new KeyHistory(powerLossTimes));
    history.addResponse(call, response, time++);
    lastResponsesByKey.put(key, new Position(client.id, client.incarnation, client.sequence));
    if (response.result() == Event.OperationResult.SUCCEEDED) {
      countSuccess(call);
    }
    Defect defect = history.isCheckDue() ? findDefect(history) : null;
    if (defect != null) {
      model.rejectEvent(client, defect, Comparison.UNKNOWN, Comparison.UNKNOWN);
    }
  }

  private @Nullable Defect findDefect(KeyHistory history) {
    Defect defect = history.findDefect();
    firstAnomaly = firstAnomaly == null ? history.getAnomaly() : firstAnomaly;
    return defect;
  }

  public @Nullable ClientAnomaly getFirstAnomaly() {
    return firstAnomaly;
  }

  /** Returns whether events may be missing or out of order, so that no history can be judged. */
  private boolean skipOperation() {
    operationSkipped |= !model.complete;
    return operationSkipped;
  }

  private void countSuccess(KeyHistory.Call call) {
    String key = call.request.key();
    if (call.request.kind() == Event.OperationKind.READ) {
      writeRead |= call.startTime > firstWriteTimes.getOrDefault(key, Long.MAX_VALUE);
      model.recordPrecondition(Precondition.CLIENT_READ, writeRead);
    } else {
      firstWriteTimes.putIfAbsent(key, call.endTime);
      acknowledgedWriteCount++;
    }
  }

  /** Checks the responses that no check has covered yet, and records the undecided keys. */
  public List<Violation> finishTrace() {
    if (operationSkipped) {
      model.undecidedReasons.add(
          Rule.NOT_LINEARIZABLE.getId() + " needs every event of every node in one order");
    }
    List<Violation> violations = new ArrayList<>();
    historiesByKey.forEach(
        (key, history) -> {
          Defect defect = findDefect(history);
          Position last = lastResponsesByKey.get(key);
          if (last != null && defect != null) {
            violations.add(
                defect.createViolation(
                    last.node(),
                    last.incarnation(),
                    last.sequence(),
                    Comparison.UNKNOWN,
                    Comparison.UNKNOWN));
          } else if (last != null && history.isUndecided()) {
            model.addUndecided(
                Rule.NOT_LINEARIZABLE,
                last.node(),
                last.incarnation(),
                last.sequence(),
                "has operations on " + key + " whose search for an order exhausted its budget");
          }
        });
    return violations;
  }

  /** Returns whether a key was read after a write to it had been acknowledged. */
  public boolean isWriteRead() {
    return writeRead;
  }

  public long getAcknowledgedWriteCount() {
    return acknowledgedWriteCount;
  }
}
