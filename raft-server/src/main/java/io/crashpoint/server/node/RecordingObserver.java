package io.crashpoint.server.node;

import io.crashpoint.target.NodeObserver;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records what the library reports, and logs the events that concern an operator. */
final class RecordingObserver implements NodeObserver {
  private static final Logger LOG = LoggerFactory.getLogger(RecordingObserver.class);

  private final TraceRecorder recorder;
  private final CompletableFuture<Throwable> failure;

  RecordingObserver(TraceRecorder recorder, CompletableFuture<Throwable> failure) {
    this.recorder = recorder;
    this.failure = failure;
  }

  @Override
  public void reportClaim(Event.Claim claim) {
    recorder.recordEvent(claim);
    if (claim instanceof Event.BecameLeader
        || claim instanceof Event.SteppedDown
        || claim instanceof Event.ConfigurationChanged
        || claim instanceof Event.SnapshotSaved
        || claim instanceof Event.InstallFinished) {
      LOG.info("{}", claim);
    }
  }

  @Override
  public void reportRecovered(io.crashpoint.trace.RecoveredState state) {
    recorder.recordEvent(new Event.Recovered(state));
    LOG.info(
        "recovered term {}, last index {}, voters {}",
        state.term(),
        state.lastIndex(),
        state.configuration());
    if (state.configuration().voters() == 0) {
      LOG.warn("the data directory holds no history; this node will not vote until it catches up");
    }
  }

  @Override
  public void reportFailure(Throwable cause) {
    // These classes carry an errno such as ENOSPC or EIO, after which stopping is legal. Their
    // subclasses report files that are missing, surplus or damaged, through a fault or a bug.
    boolean ioError =
        List.of(IOException.class, FileSystemException.class, AccessDeniedException.class)
            .contains(cause.getClass());
    Event.FailureKind kind =
        cause instanceof IOException && !ioError
            ? Event.FailureKind.DAMAGE_DETECTED
            : Event.FailureKind.STOPPED;
    recorder.recordEvent(new Event.Failed(kind, cause.toString(), ioError));
    failure.complete(cause);
  }
}
