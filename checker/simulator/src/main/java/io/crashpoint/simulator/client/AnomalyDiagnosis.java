package io.crashpoint.simulator.client;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.linearizability.ClientAnomaly;
import io.crashpoint.trace.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Names the mechanism of a {@link ClientAnomaly}, which tells different bugs with one sub-case
 * apart. It states only what clients observed, in a run that went on to its final reads.
 */
final class AnomalyDiagnosis {
  private static final int MAX_REASON_LENGTH = 100;

  /** Numbers, identifiers and the names of nodes. */
  private static final Pattern VARIABLE_TEXT =
      Pattern.compile("\\bnode-[a-z]\\b|\\b[A-Z]\\b|\\b[0-9a-f-]*[0-9][0-9a-f-]*\\b|[0-9]+");

  /** What {@link ClientRequests} writes, or a prefix of it. */
  private static final Pattern VALUE_TEXT = Pattern.compile("\\bv[0-9]+[a-z]*");

  private final Map<Long, String> refusalsByCallId = new HashMap<>();
  private final Set<Long> minorityCallIds = new HashSet<>();

  /** What the final reads of each key found since its last write began. */
  private final Map<String, Set<String>> finalValuesByKey = new HashMap<>();

  /** {@code inMinority} says whether the called node is cut off from a majority. */
  void recordStart(Event.OperationStarted request, boolean inMinority) {
    if (inMinority) {
      minorityCallIds.add(request.callId());
    }
    if (request.kind() != Event.OperationKind.READ) {
      finalValuesByKey.remove(request.key());
    }
  }

  /** The request's key and values differ between runs, and the message may quote a part of one. */
  void recordRefusal(ClientRequests.Request request, Exception refusal) {
    String message = String.valueOf(refusal.getMessage()).replace(request.key(), "KEY");
    refusalsByCallId.put(request.callId(), VALUE_TEXT.matcher(message).replaceAll("VALUE"));
  }

  void recordFinalRead(String key, String value) {
    finalValuesByKey.computeIfAbsent(key, absent -> new HashSet<>()).add(value);
  }

  /** Returns the sub-case alone if another write has replaced the evidence. */
  String describeAnomaly(ClientAnomaly anomaly) {
    String subCase = anomaly.subCase().getId();
    Event.OperationStarted write = anomaly.write();
    Set<String> finalValues = finalValuesByKey.getOrDefault(anomaly.culprit().key(), Set.of());
    if (write == null) {
      return subCase;
    } else if (anomaly.subCase() == SubCase.REFUSED_WRITE_VISIBLE) {
      String reason =
          VARIABLE_TEXT
              .matcher(refusalsByCallId.getOrDefault(write.callId(), "mismatch"))
              .replaceAll("N");
      return subCase
          + " after "
          + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    } else if (finalValues.contains(anomaly.foundValue())) {
      return (write.value().isEmpty() ? "delete" : "write")
          + (finalValues.size() == 1 ? " lost" : " missing in some final reads")
          + (anomaly.subCase() == SubCase.WRITE_MISSING_AFTER_POWER_LOSS
              ? " after a power loss"
              : "");
    } else if (minorityCallIds.contains(anomaly.culprit().callId())) {
      return "stale read in a minority";
    }
    return finalValues.contains(write.value()) ? "stale read in a majority" : subCase;
  }
}
