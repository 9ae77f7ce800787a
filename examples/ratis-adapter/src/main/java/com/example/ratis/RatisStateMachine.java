package com.example.ratis;

import io.crashpoint.target.KeyValueStateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle.State;
import org.apache.ratis.util.MD5FileUtil;

/** Passes commands and snapshots between Ratis and Crashpoint's state machine. */
final class RatisStateMachine extends BaseStateMachine {
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final KeyValueStateMachine state;

  RatisStateMachine(KeyValueStateMachine state) {
    this.state = state;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId id, RaftStorage files) throws IOException {
    super.initialize(server, id, files);
    storage.init(files);
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().transition(State.STARTING);
    var snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      var sink = state.beginRestore();
      sink.writeBytes(ByteBuffer.wrap(Files.readAllBytes(snapshot.getFile().getPath())));
      sink.finishRestore();
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    getLifeCycle().transition(State.RUNNING);
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(State.RUNNING, State.PAUSING)) {
      getLifeCycle().transition(State.PAUSED);
    }
  }

  @Override
  public SimpleStateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    byte[] command = transaction.getStateMachineLogEntry().getLogData().toByteArray();
    state.applyCommand(transaction.getLogEntry().getIndex() + 1, command);
    return super.applyTransaction(transaction);
  }

  @Override
  public long takeSnapshot() throws IOException {
    var applied = getLastAppliedTermIndex();
    var file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
    try (var output = new AtomicFileOutputStream(file)) {
      for (byte[] chunk : state.captureSnapshot().readChunks(65_536)) {
        output.write(chunk);
      }
    }
    MD5FileUtil.computeAndSaveMd5ForFile(file);
    return storage.loadLatestSnapshot().getIndex();
  }
}
