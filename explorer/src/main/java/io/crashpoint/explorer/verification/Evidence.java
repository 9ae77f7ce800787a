package io.crashpoint.explorer.verification;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * An event that a scenario must produce.
 *
 * @param remedy what the adapter must do to produce it
 */
record Evidence(Predicate<Event> matcher, String remedy) {
  static Evidence expectEvent(Class<? extends Event> type, String remedy) {
    return new Evidence(type::isInstance, "no " + type.getSimpleName() + " event; " + remedy);
  }

  static Evidence expectMessage(Kind... kinds) {
    List<Kind> accepted = List.of(kinds);
    return new Evidence(
        event ->
            event instanceof Event.MessageSent sent && accepted.contains(sent.message().kind()),
        "no message of kind "
            + accepted.stream().map(Kind::name).collect(Collectors.joining(" or "))
            + "; decode it in the call of NodeEnvironment.sendMessage");
  }

  static Evidence expectRecovery(Predicate<RecoveredState> matcher, String part) {
    return new Evidence(
        event -> event instanceof Event.Recovered recovered && matcher.test(recovered.state()),
        "no RecoveredState with " + part + "; read it back from the library after a restart");
  }
}
