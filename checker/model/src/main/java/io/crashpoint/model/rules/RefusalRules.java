package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: no state machine applies a command whose client was told that it has no effect.
 *
 * <p>Different commands may have one hash, so an apply is wrong only if every call with its hash
 * was refused.
 */
public final class RefusalRules {
  /** The calls that share one command hash. */
  private static final class Calls {
    int callCount;
    int refusalCount;
    long appliedIndex;
    long refusedCallId;
    boolean acknowledged;
    long acknowledgedCallId;

    /**
     * An entry with the hash, whose leader can have received its command only by a recorded call.
     */
    @Nullable Entry entryOfRecordedCall;

    boolean isRefused() {
      return refusalCount >= Math.max(1, callCount)
          && (!acknowledged || acknowledgedCallId == refusedCallId);
    }
  }

  private final Map<Long, Calls> callsByHash = new HashMap<>();

  /** By hash, the violations that a call later in an unordered trace would disprove. */
  private final Map<Long, Violation> suspectedViolations = new TreeMap<>();

  /** The ids of the recorded messages that may forward a command. */
  private final Set<Long> sentForwardIds = new HashSet<>();

  private final Set<Long> receivedForwardIds = new HashSet<>();

  /** The refusal and the apply may come in either order. */
  public void checkEvent(Model model, NodeState node, Event event) {
    if (event instanceof Event.Applied applied) {
      Calls calls = getCalls(applied.commandHash());
      if (applied.index() > calls.appliedIndex) {
        calls.appliedIndex = applied.index();
        checkCommand(model, node, event, applied.commandHash(), calls);
      }
    } else if (event instanceof Event.ClientCalled call && call.commandHash() != 0) {
      getCalls(call.commandHash()).callCount++;
    } else if (event instanceof Event.WriteRefused refused) {
      Calls calls = getCalls(refused.commandHash());
      model.recordPrecondition(Precondition.REFUSAL);
      calls.refusalCount++;
      calls.refusedCallId = refused.callId();
      checkCommand(model, node, event, refused.commandHash(), calls);
    } else if (!model.complete) {
      recordOrigin(node, event);
    }
  }

  private void recordOrigin(NodeState node, Event event) {
    if (event instanceof Event.WriteAcknowledged write) {
      Calls calls = getCalls(write.commandHash());
      calls.acknowledged = true;
      calls.acknowledgedCallId = write.callId();
    } else if (event instanceof Event.MessageSent sent
        && sent.message().kind() == Message.Kind.OTHER) {
      sentForwardIds.add(sent.messageId());
    } else if (event instanceof Event.MessageReceived received
        && received.message().kind() == Message.Kind.OTHER) {
      receivedForwardIds.add(received.messageId());
    } else if (event instanceof Event.EntryAppended appended
        && node.leadership != null
        && !node.gap.mayHideLogChange()
        && !node.vote.commandMayBeForwarded) {
      getCalls(appended.entry().commandHash()).entryOfRecordedCall = node.log.tip;
    }
  }

  /**
   * Returns the violations that only the end of an unordered trace proves. If {@code hasGaps},
   * those that a missing call would disprove are undecided.
   */
  public List<Violation> finishTrace(Model model, boolean hasGaps) {
    List<Violation> violations = new ArrayList<>();
    // A receipt without its send shows that events follow the end of the sender's file.
    boolean mayLackCalls = hasGaps || !sentForwardIds.containsAll(receivedForwardIds);
    suspectedViolations.forEach(
        (commandHash, violation) -> {
          Calls calls = getCalls(commandHash);
          if (!calls.isRefused()) {
            return;
          }
          if (!mayLackCalls
              || (calls.entryOfRecordedCall != null && calls.entryOfRecordedCall.isSaved())) {
            violations.add(violation);
          } else {
            model.addUndecided(
                Rule.WRONG_APPLY,
                violation.node(),
                violation.incarnation(),
                violation.sequence(),
                "shows an applied and a refused command with one hash, and a gap may hide a second call with that hash");
          }
        });
    return violations;
  }

  private Calls getCalls(long commandHash) {
    return callsByHash.computeIfAbsent(commandHash, hash -> new Calls());
  }

  private void checkCommand(
      Model model, NodeState node, Event event, long commandHash, Calls calls) {
    if (calls.appliedIndex == 0 || !calls.isRefused()) {
      return;
    }
    String message =
        event instanceof Event.Applied
            ? "applied a command at index "
                + calls.appliedIndex
                + " whose client was told that it has no effect"
            : "told a client that an applied command has no effect";
    Violation violation =
        new Defect(SubCase.REFUSED_COMMAND_APPLIED, message)
            .createViolation(node, Comparison.UNKNOWN, Comparison.UNKNOWN);
    if (model.complete) {
      model.rejectEvent(violation);
    } else {
      suspectedViolations.putIfAbsent(commandHash, violation);
    }
  }
}
