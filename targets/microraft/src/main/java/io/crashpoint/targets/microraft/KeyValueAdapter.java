package io.crashpoint.targets.microraft;

import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.SnapshotSink;
import io.microraft.statemachine.StateMachine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Presents the harness's state machine to the library. Every replicated operation is a byte array.
 */
final class KeyValueAdapter implements StateMachine {
  /** The operation of a read. */
  static final Object QUERY = new Object();

  /** The operation of a leader's first entry. */
  private static final byte[] NO_OP = new byte[0];

  private final KeyValueStateMachine stateMachine;
  private final ClaimReporter reporter;
  private final int chunkBytes;

  KeyValueAdapter(NodeEnvironment environment, ClaimReporter reporter) {
    this.reporter = reporter;
    stateMachine = environment.getStateMachine();
    chunkBytes = environment.getSettings().snapshotChunkBytes();
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    reporter.reportChanges();
    if (operation.equals(QUERY)) {
      return stateMachine.executeQuery();
    }
    byte[] command = (byte[]) operation;
    return command.length == 0 || stateMachine.applyCommand(commitIndex, command);
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    stateMachine.captureSnapshot().readChunks(chunkBytes).forEach(chunkConsumer);
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    SnapshotSink sink = stateMachine.beginRestore();
    chunks.forEach(chunk -> sink.writeBytes(ByteBuffer.wrap((byte[]) chunk)));
    sink.finishRestore();
    reporter.reportInstallFinished();
  }

  @Override
  public Object getNewTermOperation() {
    return NO_OP;
  }
}
