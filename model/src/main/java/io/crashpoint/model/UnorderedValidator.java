package io.crashpoint.model;

import io.crashpoint.model.partial.SendRestorer;
import io.crashpoint.model.partial.VoteOriginCheck;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.util.EnumSet;

/**
 * Validates a trace that has no order across nodes and may have gaps. Every rule reads one node's
 * own sequence and facts that hold whenever they were observed, such as an entry's content, so the
 * nodes need no merge. The first pass collects those facts; the second checks each event against
 * all of them. Between the two, one more read may restore missing sends.
 */
public final class UnorderedValidator {
  /** A trace that can be read more than once. */
  @FunctionalInterface
  public interface TraceSource {
    void readEvents(EventSink sink) throws IOException;
  }

  /** Each unverified vote costs another pass, so only the first few are checked. */
  private static final int MAX_UNVERIFIED_VOTE_COUNT = 3;

  private UnorderedValidator() {}

  public static ValidationResult validateTrace(TraceManifest manifest, TraceSource source)
      throws IOException {
    History history = new History(manifest.initialConfiguration());
    TraceValidator firstPass = new TraceValidator(createModel(manifest, history));
    var restorer = new SendRestorer();
    source.readEvents(
        (node, incarnation, sequence, event) -> {
          firstPass.accept(node, incarnation, sequence, event);
          restorer.recordInterval(node, incarnation, sequence, event);
        });
    if (firstPass.getFirstViolation() != null) {
      return firstPass.finish();
    }
    TraceSource restored = source;
    if (manifest.orderedMessageIds() && restorer.hasIntervals()) {
      source.readEvents(restorer::recordReceipt);
      restored = sink -> source.readEvents(restorer.createRestoringSink(sink));
    }
    history.propagateFacts();
    return checkEvents(createModel(manifest, history), restored).finish(firstPass);
  }

  private static TraceValidator checkEvents(Model model, TraceSource source) throws IOException {
    TraceValidator validator = new TraceValidator(model);
    source.readEvents(validator);
    for (var unverified :
        model.unverifiedVotes.stream().limit(MAX_UNVERIFIED_VOTE_COUNT).toList()) {
      var check = new VoteOriginCheck(unverified);
      source.readEvents(check);
      if (!check.hasChain()) {
        validator.addViolation(unverified.violation());
      }
    }
    return validator;
  }

  private static Model createModel(TraceManifest manifest, History history) {
    return new Model(
        manifest.profile(),
        manifest.initialConfiguration(),
        history,
        false,
        EnumSet.allOf(Rule.class));
  }
}
