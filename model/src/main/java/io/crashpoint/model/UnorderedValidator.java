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

  private UnorderedValidator() {}

  public static ValidationResult validateTrace(
      ProtocolProfile profile, Configuration initialConfiguration, TraceSource source)
      throws IOException {
    History history = new History(initialConfiguration);
    Supplier<TraceValidator> validators =
        () ->
            new TraceValidator(
                new Model(
                    profile, initialConfiguration, history, false, EnumSet.allOf(Rule.class)));
    TraceValidator firstPass = validators.get();
    source.readEvents(firstPass);
    if (firstPass.getFirstViolation() != null) {
      return firstPass.finish();
    }
    history.propagateFacts();
    TraceValidator secondPass = validators.get();
    source.readEvents(secondPass);
    return secondPass.finish();
  }
}
