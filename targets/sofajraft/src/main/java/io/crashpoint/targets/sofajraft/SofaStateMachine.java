package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.SnapshotMetadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Presents the checker's state machine to SOFAJRaft, and passes its notifications on as claims. */
final class SofaStateMachine extends StateMachineAdapter {
  private static final String FILE_NAME = "data";
  private static final int BUFFER_BYTES = 1 << 16;

  /** The closure of a write. The library runs it only on failure; {@link #onApply} acknowledges. */
  record Write(OperationCallback callback) implements Closure {
    @Override
    public void run(Status status) {
      callback.onFailure();
    }
  }

  /** Completes after the read-back, which the library's running threads must not disturb. */
  final CompletableFuture<LogManager> recoveredLog = new CompletableFuture<>();

  @Nullable SnapshotMetadata loadedSnapshot;

  private final NodeEnvironment environment;
  private final Runnable snapshotRequest;
  private long reportedIndex;
  private int commandsSinceSnapshot;

  SofaStateMachine(NodeEnvironment environment, Runnable snapshotRequest) {
    this.environment = environment;
    this.snapshotRequest = snapshotRequest;
  }

  /**
   * Reports the configurations through {@code appliedIndex}; the library's callback has no index.
   */
  void reportConfigurations(long appliedIndex) {
    LogManager log = recoveredLog.join();
    while (reportedIndex < appliedIndex) {
      ConfigurationEntry entry = log.getConfiguration(++reportedIndex);
      if (entry != null && entry.getId().getIndex() == reportedIndex) {
        environment
            .getObserver()
            .reportClaim(
                new Event.ConfigurationApplied(
                    reportedIndex, SofaConversions.convertConfiguration(entry)));
      }
    }
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      long index = entries.getIndex();
      reportConfigurations(index - 1);
      reportedIndex = index;
      try {
        environment
            .getStateMachine()
            .applyCommand(index, SofaConversions.copyBytes(entries.getData()));
      } catch (RuntimeException exception) {
        entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "%s", exception));
        return;
      }
      if (entries.done() instanceof Write write) {
        write.callback().onSuccess(index);
      }
      if (++commandsSinceSnapshot == environment.getSettings().snapshotIntervalEntries()) {
        commandsSinceSnapshot = 0;
        environment.getProtocolExecutor().execute(snapshotRequest);
      }
    }
  }

  /** The file's content is durable before the library publishes its directory. */
  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    try (FileChannel file =
        FileChannel.open(
            Path.of(writer.getPath(), FILE_NAME),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      SnapshotSource source = environment.getStateMachine().captureSnapshot();
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      while (source.readBytes(buffer.clear()) >= 0) {
        buffer.flip();
        while (buffer.hasRemaining()) {
          file.write(buffer);
        }
      }
      file.force(true);
    } catch (IOException | RuntimeException exception) {
      done.run(new Status(RaftError.EIO, "%s", exception));
      return;
    }
    writer.addFile(FILE_NAME);
    done.run(Status.OK());
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    SnapshotSink sink = environment.getStateMachine().beginRestore();
    try (FileChannel file = FileChannel.open(Path.of(reader.getPath(), FILE_NAME))) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      while (file.read(buffer.clear()) >= 0) {
        sink.writeBytes(buffer.flip());
      }
      sink.finishRestore();
    } catch (IOException | RuntimeException exception) {
      environment.writeLog("cannot load the snapshot: " + exception + "\n");
      return false;
    }
    loadedSnapshot = SofaConversions.convertSnapshot(reader.load());
    reportedIndex = loadedSnapshot.index();
    return true;
  }

  @Override
  public void onLeaderStart(long term) {
    recoveredLog.join();
    environment.getObserver().reportClaim(new Event.BecameLeader(term));
  }

  @Override
  public void onLeaderStop(Status status) {
    environment.getObserver().reportClaim(new Event.SteppedDown());
  }

  /** After an error the library serves nothing until it is restarted. */
  @Override
  public void onError(RaftException error) {
    environment.getObserver().reportFailure(error);
  }
}
