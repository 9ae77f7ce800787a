package io.crashpoint.raft;

/** One entry of the replicated log. Indexes start at 1. */
public sealed interface LogEntry {
  /** The size limit of one command. */
  int MAX_COMMAND_BYTES = 16 << 20;

  long index();

  long term();

  /** Appended by a leader that needs to commit an entry and has no command to put in it. */
  record NoOp(long index, long term) implements LogEntry {}

  /** A command for the state machine. */
  record Command(long index, long term, byte[] payload) implements LogEntry {}

  /** A new configuration. */
  record ConfigurationChange(long index, long term, Configuration configuration)
      implements LogEntry {}
}
