package io.crashpoint.raft;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/** A state machine whose state is the concatenation of its commands. */
final class AppendingStateMachine implements StateMachine {
  /** Runs inside {@link #applyCommand}. */
  Runnable commandAction = () -> {};

  private final ByteArrayOutputStream state = new ByteArrayOutputStream();

  /** Replaces the result of a command. */
  UnaryOperator<byte[]> resultDecorator = UnaryOperator.identity();

  UnaryOperator<SnapshotSource> sourceDecorator = UnaryOperator.identity();

  String getText() {
    return state.toString(StandardCharsets.UTF_8);
  }

  @Override
  public byte[] applyCommand(LogEntry.Command command) {
    commandAction.run();
    state.writeBytes(command.payload());
    byte[] result = command.payload().clone();
    // A state machine owns the payload, so this must not reach the log.
    Arrays.fill(command.payload(), (byte) '?');
    return resultDecorator.apply(result);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return state.toByteArray();
  }

  @Override
  public SnapshotSource captureSnapshot() {
    ByteBuffer captured = ByteBuffer.wrap(state.toByteArray());
    return sourceDecorator.apply(
        buffer -> {
          int byteCount = Math.min(buffer.remaining(), captured.remaining());
          buffer.put(captured.array(), captured.position(), byteCount);
          captured.position(captured.position() + byteCount);
          return byteCount == 0 ? -1 : byteCount;
        });
  }

  @Override
  public SnapshotSink beginRestore(SnapshotMetadata metadata) {
    state.reset();
    return new SnapshotSink() {
      @Override
      public void writeBytes(ByteBuffer buffer) {
        state.write(buffer.array(), buffer.position(), buffer.remaining());
      }

      @Override
      public void finishRestore() {}
    };
  }
}
