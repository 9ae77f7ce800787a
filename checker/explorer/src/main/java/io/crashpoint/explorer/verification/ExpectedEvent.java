package io.crashpoint.explorer.verification;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * An event that a scenario must produce.
 *
 * @param remedy what the adapter must do to produce it
 * @param level the lowest claim level at which it is expected
 */
record ExpectedEvent(Predicate<Event> matcher, String remedy, ClaimLevel level) {
  static ExpectedEvent expectEvent(Class<? extends Event> type, String remedy) {
    ClaimLevel level =
        Event.Claim.class.isAssignableFrom(type) ? ClaimLevel.LOG : ClaimLevel.STATE_MACHINE;
    return new ExpectedEvent(
        type::isInstance, "no " + type.getSimpleName() + " event; " + remedy, level);
  }

  ExpectedEvent withLevel(ClaimLevel lowestLevel) {
    return new ExpectedEvent(matcher, remedy, lowestLevel);
  }

  static ExpectedEvent expectMessage(Kind... kinds) {
    List<Kind> accepted = List.of(kinds);
    return expectMessageFields(
        message -> accepted.contains(message.kind()),
        "message of kind " + accepted.stream().map(Kind::name).collect(Collectors.joining(" or ")));
  }

  /** Expects a sent message that {@code matcher} accepts, and that {@code description} names. */
  static ExpectedEvent expectMessageFields(Predicate<Message> matcher, String description) {
    return new ExpectedEvent(
        event -> event instanceof Event.MessageSent sent && matcher.test(sent.message()),
        "no " + description + "; decode it in the call of NodeEnvironment.sendMessage",
        ClaimLevel.MESSAGES);
  }

  static ExpectedEvent expectRecovery(Predicate<RecoveredState> matcher, String part) {
    return new ExpectedEvent(
        event -> event instanceof Event.Recovered recovered && matcher.test(recovered.state()),
        "no RecoveredState with " + part + "; read it back from the library after a restart",
        ClaimLevel.STATE_MACHINE);
  }
}
