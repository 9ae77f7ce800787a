package io.crashpoint.targets.ratis;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.Preconditions;

/**
 * The state machine data of entries, which Ratis replicates but leaves out of its log. Here it is a
 * hash of the entry's command, so it needs no storage. Each call completes on another thread.
 */
final class EntryData implements StateMachine.DataApi {
  private final Executor executor = Executors.newSingleThreadExecutor();

  static ByteString computeData(ByteString command) {
    return ByteString.copyFromUtf8(Integer.toHexString(command.hashCode()));
  }

  @Override
  public CompletableFuture<ByteString> read(LogEntryProto entry) {
    return CompletableFuture.supplyAsync(
        () -> computeData(entry.getStateMachineLogEntry().getLogData()), executor);
  }

  @Override
  public CompletableFuture<?> write(LogEntryProto entry) {
    StateMachineLogEntryProto content = entry.getStateMachineLogEntry();
    return CompletableFuture.runAsync(
        () ->
            Preconditions.assertTrue(
                content
                    .getStateMachineEntry()
                    .getStateMachineData()
                    .equals(computeData(content.getLogData())),
                "entry %s has the state machine data of another command",
                entry.getIndex()),
        executor);
  }

  @Override
  public CompletableFuture<Void> flush(long index) {
    return CompletableFuture.runAsync(() -> {}, executor);
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    return flush(index);
  }
}
