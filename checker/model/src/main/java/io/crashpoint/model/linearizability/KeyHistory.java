package io.crashpoint.model.linearizability;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.linearizability.Operation.Kind;
import io.crashpoint.model.state.Defect;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recorded operations on one key. Every prefix of a linearizable history is linearizable, so a
 * violation has a first response, which a bisection finds.
 */
final class KeyHistory {
  private static final int MAX_PREFIX_COUNT = 200_000;

  /** A check is due when the history has grown by this fraction, which keeps the cost linear. */
  private static final int CHECK_DIVISOR = 16;

  /** An operation; the times count the client events of the trace. */
  static final class Call {
    final Event.OperationStarted request;
    final long startTime;
    Event.@Nullable OperationEnded response;
    long endTime = Operation.NO_RESPONSE;

    Call(Event.OperationStarted request, long startTime) {
      this.request = request;
      this.startTime = startTime;
    }

    /** Returns what was known at {@code time}; null if that constrains no order. */
    @Nullable Operation toOperation(long time) {
      Event.OperationEnded known = endTime <= time ? response : null;
      boolean read = request.kind() == Event.OperationKind.READ;
      if (startTime > time || (known == null ? read : isResult(Event.OperationResult.REFUSED))) {
        return null;
      }
      Kind kind =
          switch (request.kind()) {
            case READ -> Kind.READ;
            case WRITE -> Kind.WRITE;
            case COMPARE_AND_SET ->
                known != null && isResult(Event.OperationResult.MISMATCH)
                    ? Kind.MISMATCH
                    : Kind.COMPARE_AND_SET;
          };
      boolean found = kind == Kind.READ || kind == Kind.MISMATCH;
      return new Operation(
          kind,
          request.key(),
          parseValue(request.expected()),
          parseValue(found ? Objects.requireNonNull(known).value() : request.value()),
          startTime,
          known == null ? Operation.NO_RESPONSE : endTime);
    }

    boolean isResult(Event.OperationResult result) {
      return response != null && response.result() == result;
    }

    private static @Nullable String parseValue(String value) {
      return value.isEmpty() ? null : value;
    }
  }

  private final List<Call> calls = new ArrayList<>();

  /** The calls with a known result, in the order of their responses. */
  private final List<Call> answeredCalls = new ArrayList<>();

  private final NavigableSet<Long> powerLossTimes;

  private int checkedCount;
  private boolean undecided;
  private boolean violated;
  private @Nullable ClientAnomaly anomaly;

  KeyHistory(NavigableSet<Long> powerLossTimes) {
    this.powerLossTimes = powerLossTimes;
  }

  Call addRequest(Event.OperationStarted request, long time) {
    Call call = new Call(request, time);
    calls.add(call);
    return call;
  }

  void addResponse(Call call, Event.OperationEnded response, long time) {
    call.response = response;
    call.endTime = time;
    answeredCalls.add(call);
  }

  boolean isCheckDue() {
    return !undecided && answeredCalls.size() - checkedCount > checkedCount / CHECK_DIVISOR;
  }

  /** Returns whether the budget ended the last search. */
  boolean isUndecided() {
    return undecided;
  }

  /** Checks the responses since the last check. A key has at most one defect. */
  @Nullable Defect findDefect() {
    int count = answeredCalls.size();
    if (violated || count == checkedCount) {
      return null;
    }
    Verdict verdict = checkResponses(count);
    undecided = verdict == Verdict.INCONCLUSIVE;
    violated = verdict == Verdict.VIOLATION;
    while (violated && count - checkedCount > 1) {
      int middle = (checkedCount + count) / 2;
      if (checkResponses(middle) == Verdict.VIOLATION) {
        count = middle;
      } else {
        checkedCount = middle;
      }
    }
    checkedCount = undecided ? checkedCount : count;
    return violated ? explainResponse(answeredCalls.get(count - 1)) : null;
  }

  private Verdict checkResponses(int count) {
    return RegisterSearch.checkRegister(
            listOperations(answeredCalls.get(count - 1).endTime), MAX_PREFIX_COUNT)
        .verdict();
  }

  private List<Operation> listOperations(long time) {
    return calls.stream().map(call -> call.toOperation(time)).filter(Objects::nonNull).toList();
  }

  /** Names the simplest anomaly that {@code culprit} shows. */
  private Defect explainResponse(Call culprit) {
    Operation operation = culprit.toOperation(culprit.endTime);
    if (operation == null || (operation.kind() == Kind.MISMATCH && isValueFound(culprit))) {
      return createDefect(
          SubCase.REFUSED_WRITE_VISIBLE, culprit, culprit, ", although its value was found");
    }
    String found = operation.getPriorValue();
    Call writer = found == null ? null : findWriter(found, culprit.endTime);
    if (found != null && writer == null) {
      return createDefect(
          SubCase.VALUE_NEVER_WRITTEN, culprit, null, ", but no client had written that value");
    }
    if (writer != null && writer.endTime < culprit.endTime && !isAcknowledgedWrite(writer)) {
      return createDefect(
          SubCase.REFUSED_WRITE_VISIBLE, culprit, writer, " after " + describeCall(writer));
    }
    long writtenTime = writer == null ? findLastDeleteTime(culprit.endTime) : writer.endTime;
    Call write =
        calls.stream()
            .filter(call -> call.startTime > writtenTime && call.endTime < culprit.startTime)
            .filter(KeyHistory::isAcknowledgedWrite)
            .max(Comparator.comparingLong(call -> call.endTime))
            .orElse(null);
    if (write == null) {
      return createDefect(
          SubCase.NO_VALID_ORDER,
          culprit,
          null,
          ", which no order of the operations on that key explains");
    }
    return createDefect(
        powerLossTimes.subSet(write.startTime, culprit.endTime).isEmpty()
            ? SubCase.COMPLETED_WRITE_MISSING
            : SubCase.WRITE_MISSING_AFTER_POWER_LOSS,
        culprit,
        write,
        ", which began after " + describeCall(write));
  }

  private Defect createDefect(SubCase subCase, Call culprit, @Nullable Call write, String reason) {
    Operation operation = culprit.toOperation(culprit.endTime);
    anomaly =
        new ClientAnomaly(
            subCase,
            culprit.request,
            Objects.requireNonNullElse(operation == null ? null : operation.getPriorValue(), ""),
            write == null ? null : write.request);
    return new Defect(subCase, "saw " + describeCall(culprit) + reason);
  }

  @Nullable ClientAnomaly getAnomaly() {
    return anomaly;
  }

  private boolean isValueFound(Call write) {
    return listOperations(write.endTime).stream()
        .filter(other -> other.isConditional() && other.hasResponse())
        .anyMatch(other -> write.request.value().equals(other.getPriorValue()));
  }

  private @Nullable Call findWriter(String value, long time) {
    return calls.stream()
        .filter(call -> call.startTime < time && call.request.value().equals(value))
        .findFirst()
        .orElse(null);
  }

  /** Returns the latest time at which a delete that began before {@code time} can take effect. */
  private long findLastDeleteTime(long time) {
    return listOperations(time).stream()
        .filter(operation -> operation.isWrite() && operation.value() == null)
        .mapToLong(Operation::endNanos)
        .max()
        .orElse(-1);
  }

  private static boolean isAcknowledgedWrite(Call call) {
    return call.request.kind() != Event.OperationKind.READ
        && call.isResult(Event.OperationResult.SUCCEEDED);
  }

  private static String describeCall(Call call) {
    Event.OperationStarted request = call.request;
    Event.OperationEnded response = Objects.requireNonNull(call.response);
    String operation =
        switch (request.kind()) {
          case READ -> "a read of " + request.key();
          case WRITE -> "a write of " + request.key() + " = " + formatValue(request.value());
          case COMPARE_AND_SET ->
              "a compare-and-set of %s from %s to %s"
                  .formatted(request.key(), formatValue(request.expected()), request.value());
        };
    String result =
        call.isResult(Event.OperationResult.REFUSED)
            ? "was refused"
            : isAcknowledgedWrite(call) ? "succeeded" : "found " + formatValue(response.value());
    return "%s through %s (call %s) that %s"
        .formatted(operation, NodeSet.formatNode(request.server()), request.callId(), result);
  }

  private static String formatValue(String value) {
    return value.isEmpty() ? "nothing" : value;
  }
}
