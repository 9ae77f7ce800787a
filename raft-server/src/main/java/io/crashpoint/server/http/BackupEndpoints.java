package io.crashpoint.server.http;

import io.crashpoint.raft.RaftNode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code POST /v1/backups} opens a backup, and {@code GET /v1/backups/ID/OFFSET} returns its next
 * chunk. The first short chunk is the last. All state is confined to one thread, which may block.
 */
final class BackupEndpoints {
  static final String PATH = "/v1/backups";
  static final int CHUNK_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(BackupEndpoints.class);

  /** An open backup keeps the space of its snapshot file in use. */
  private static final int MAX_OPEN_COUNT = 4;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private record OpenBackup(InputStream stream, long offset) {}

  private final RaftNode raftNode;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("backup", true));

  /** In the order of their last use. */
  private final Map<String, OpenBackup> backups = new LinkedHashMap<>();

  BackupEndpoints(RaftNode raftNode) {
    this.raftNode = raftNode;
  }

  CompletableFuture<ApiResponse> openBackup() {
    return raftNode.openBackup().thenApplyAsync(this::addBackup, executor);
  }

  /** {@code target} is the path after {@link #PATH} and its slash. */
  CompletableFuture<ApiResponse> readChunk(String target) {
    return CompletableFuture.supplyAsync(() -> readNextChunk(target), executor);
  }

  private ApiResponse addBackup(InputStream stream) {
    if (backups.size() == MAX_OPEN_COUNT) {
      closeBackup(backups.keySet().iterator().next());
    }
    String id = UUID.randomUUID().toString();
    recordProgress(id, new OpenBackup(stream, 0));
    return ApiResponse.createJson(200, ApiResponse.createObject().put("id", id));
  }

  private ApiResponse readNextChunk(String target) {
    String id = target.split("/", -1)[0];
    OpenBackup backup = backups.get(id);
    if (backup == null || !target.equals(id + "/" + backup.offset())) {
      throw new ApiException(
          404, "this node has no open backup with that ID and OFFSET; start another");
    }
    try {
      byte[] chunk = backup.stream().readNBytes(CHUNK_BYTES);
      if (chunk.length < CHUNK_BYTES) {
        closeBackup(id);
      } else {
        recordProgress(id, new OpenBackup(backup.stream(), backup.offset() + chunk.length));
      }
      return ApiResponse.createValue(200, chunk);
    } catch (IOException exception) {
      closeBackup(id);
      throw new ApiException(503, "this node cannot read its snapshot: " + exception);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task catches its failure.
  private void recordProgress(String id, OpenBackup backup) {
    backups.remove(id);
    backups.put(id, backup);
    executor.schedule(
        () -> {
          if (backup.equals(backups.get(id))) {
            closeBackup(id);
          }
        },
        IDLE_TIMEOUT.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  private void closeBackup(String id) {
    try {
      Objects.requireNonNull(backups.remove(id)).stream().close();
    } catch (IOException exception) {
      LOG.warn("cannot close backup {}", id, exception);
    }
  }
}
