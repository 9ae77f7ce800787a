package io.crashpoint.scenario.step;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.function.Predicate;

/** A kind of event of a node, for which a {@link Step.WaitFor} waits. */
public enum Trigger {
  STORAGE_CALL,
  START,
  RECOVERY_END,
  /** The node sends or receives a vote request. */
  VOTE_REQUEST,
  /** The node sends or receives a granted vote. */
  VOTE,
  LEADERSHIP_START,
  APPEND,
  TRUNCATION,
  LOG_DURABLE,
  COMMIT,
  CONFIGURATION,
  SNAPSHOT_START,
  SNAPSHOT_END,
  /** The node receives a snapshot chunk. */
  CHUNK,
  INSTALL_START,
  INSTALL_END,
  /** A message, or a write to a socket, leaves the node or another one for it. */
  MESSAGE,
  /** The node refuses entries, so its leader is about to send earlier ones or a snapshot. */
  REJECTION;

  public boolean matchesEvent(Event event) {
    return switch (this) {
      case STORAGE_CALL -> event instanceof Event.StorageCalled;
      case MESSAGE -> event instanceof Event.MessageSent;
      case START -> event instanceof Event.Started;
      case RECOVERY_END -> event instanceof Event.Recovered;
      case VOTE_REQUEST ->
          hasMessage(event, message -> message.kind() == Message.Kind.VOTE_REQUEST);
      case VOTE ->
          hasMessage(
              event, message -> message.kind() == Message.Kind.VOTE_RESPONSE && message.success());
      case LEADERSHIP_START -> event instanceof Event.BecameLeader;
      case APPEND -> event instanceof Event.EntryAppended;
      case TRUNCATION -> event instanceof Event.LogTruncated;
      case LOG_DURABLE -> event instanceof Event.LogDurable;
      case COMMIT -> event instanceof Event.Committed;
      case CONFIGURATION ->
          event instanceof Event.ConfigurationChanged
              || event instanceof Event.ConfigurationApplied;
      case SNAPSHOT_START -> event instanceof Event.SnapshotCaptured;
      case SNAPSHOT_END -> event instanceof Event.SnapshotSaved;
      case CHUNK ->
          event instanceof Event.MessageReceived received
              && received.message().kind() == Message.Kind.SNAPSHOT_CHUNK;
      case REJECTION ->
          event instanceof Event.MessageSent sent
              && sent.message().kind() == Message.Kind.APPEND_RESPONSE
              && !sent.message().success();
      case INSTALL_START -> event instanceof Event.InstallStarted;
      case INSTALL_END -> event instanceof Event.InstallFinished;
    };
  }

  private static boolean hasMessage(Event event, Predicate<Message> condition) {
    return (event instanceof Event.MessageSent sent && condition.test(sent.message()))
        || (event instanceof Event.MessageReceived received && condition.test(received.message()));
  }
}
