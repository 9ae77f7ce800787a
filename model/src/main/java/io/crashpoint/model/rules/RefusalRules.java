package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import java.util.HashSet;
import java.util.Set;

/** Invariant: no state machine applies a command whose client was told that it has no effect. */
public final class RefusalRules {
  private final Set<Long> refusedCommands = new HashSet<>();

  /** The commands that were applied, and whose client has no acknowledgement. */
  private final Set<Long> unacknowledgedCommands = new HashSet<>();

  private long appliedIndex;

  /** The refusal and the apply may come in either order. */
  public void checkEvent(Model model, NodeState node, Event event) {
    if (event instanceof Event.Applied applied && applied.index() > appliedIndex) {
      appliedIndex = applied.index();
      unacknowledgedCommands.add(applied.commandHash());
      if (refusedCommands.remove(applied.commandHash())) {
        rejectEvent(
            model,
            node,
            "applied a command at index "
                + applied.index()
                + " whose client was told that it has no effect");
      }
    } else if (event instanceof Event.WriteAcknowledged write) {
      unacknowledgedCommands.remove(write.commandHash());
    } else if (event instanceof Event.WriteRefused refused) {
      refusedCommands.add(refused.commandHash());
      if (unacknowledgedCommands.remove(refused.commandHash())) {
        rejectEvent(model, node, "told a client that an applied command has no effect");
      }
    }
  }

  private static void rejectEvent(Model model, NodeState node, String message) {
    model.rejectEvent(node, Rule.WRONG_APPLY, "refused-command-applied", message);
  }
}
