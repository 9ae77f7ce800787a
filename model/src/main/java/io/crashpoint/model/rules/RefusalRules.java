package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
  }

  private final Map<Long, Calls> callsByHash = new HashMap<>();

  /** By hash, the violations that a call later in an unordered trace would disprove. */
  private final Map<Long, Violation> suspectedViolations = new TreeMap<>();

  private long appliedIndex;

  /** The refusal and the apply may come in either order. */
  public void checkEvent(Model model, NodeState node, Event event) {
    if (event instanceof Event.Applied applied && applied.index() > appliedIndex) {
      appliedIndex = applied.index();
      Calls calls = getCalls(applied.commandHash());
      calls.appliedIndex = appliedIndex;
      checkCommand(model, node, event, applied.commandHash(), calls);
    } else if (event instanceof Event.ClientCalled call && call.commandHash() != 0) {
      getCalls(call.commandHash()).callCount++;
      suspectedViolations.remove(call.commandHash());
    } else if (event instanceof Event.WriteRefused refused) {
      Calls calls = getCalls(refused.commandHash());
      calls.refusalCount++;
      checkCommand(model, node, event, refused.commandHash(), calls);
    }
  }

  /** Returns the violations that only the end of an unordered trace proves. */
  public List<Violation> listFinalViolations() {
    return List.copyOf(suspectedViolations.values());
  }

  private Calls getCalls(long commandHash) {
    return callsByHash.computeIfAbsent(commandHash, hash -> new Calls());
  }

  private void checkCommand(
      Model model, NodeState node, Event event, long commandHash, Calls calls) {
    if (calls.appliedIndex == 0 || calls.refusalCount < Math.max(1, calls.callCount)) {
      return;
    }
    String message =
        event instanceof Event.Applied
            ? "applied a command at index "
                + calls.appliedIndex
                + " whose client was told that it has no effect"
            : "told a client that an applied command has no effect";
    Violation violation =
        new Defect(Rule.WRONG_APPLY, "refused-command-applied", message)
            .createViolation(node, Comparison.UNKNOWN, Comparison.UNKNOWN);
    if (model.complete) {
      model.rejectEvent(violation);
    } else {
      suspectedViolations.putIfAbsent(commandHash, violation);
    }
  }
}
