package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.util.EnumSet;
import java.util.function.Supplier;

/**
 * Validates a trace that has no order across nodes and may have gaps. Every rule reads one node's
 * own sequence and facts that hold whenever they were observed, such as an entry's content, so the
 * nodes need no merge. The first pass collects those facts; the second checks each event against
 * all of them.
 */
public final class UnorderedValidator {
  /** A trace that can be read more than once. */
  @FunctionalInterface
  public interface TraceSource {
    void readEvents(EventSink sink) throws IOException;
  }

  /** Each suspect vote costs another pass, so only the first few are checked. */
  private static final int MAX_SUSPECT_COUNT = 3;

  private UnorderedValidator() {}

  public static ValidationResult validateTrace(
      ProtocolProfile profile, Configuration initialConfiguration, TraceSource source)
      throws IOException {
    History history = new History(initialConfiguration);
    Supplier<Model> models =
        () -> new Model(profile, initialConfiguration, history, false, EnumSet.allOf(Rule.class));
    TraceValidator firstPass = new TraceValidator(models.get());
    source.readEvents(firstPass);
    if (firstPass.getFirstViolation() != null) {
      return firstPass.finish();
    }
    history.propagateFacts();
    Model model = models.get();
    TraceValidator secondPass = new TraceValidator(model);
    source.readEvents(secondPass);
    for (var suspect : model.suspectVotes.stream().limit(MAX_SUSPECT_COUNT).toList()) {
      var check = new VoteOriginCheck(suspect);
      source.readEvents(check);
      if (!check.hasChain()) {
        secondPass.addViolation(suspect.violation());
      }
    }
    return secondPass.finish();
  }
}
