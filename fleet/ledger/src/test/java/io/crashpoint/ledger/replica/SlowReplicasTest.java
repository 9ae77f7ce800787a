package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Slows a resource on all replicas. On the test's clock, each file or commit takes longer than the
 * first timeouts of a stall and of a request. A commit makes several calls to the log. The Raft
 * library has another clock, which no slow call advances, so its own timeouts are left to its
 * tests.
 */
@Tag("long")
final class SlowReplicasTest {
  private static final int MEMBER_COUNT = 3;

  /** A replica reads its clock every 200 ms. */
  private static final long REAL_CALL_MILLIS = 250;

  private static final long TICK_MILLIS = 5;

  /** Each member, and the replaced one again, needs one transfer; as many may be split votes. */
  private static final int MAX_NEW_TERM_COUNT = 2 * (MEMBER_COUNT + 1);

  @TempDir private Path directory;
  private volatile int callSeconds;
  private volatile Set<String> slowResources = Set.of();

  /** Counts ticks, so that a pause or a lack of CPU in the test's JVM causes no election. */
  private final AtomicLong raftMillis = new AtomicLong();

  private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();

  @BeforeEach
  void startTicker() {
    var unused =
        ticker.scheduleWithFixedDelay(
            () -> raftMillis.addAndGet(TICK_MILLIS), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @AfterEach
  void stopTicker() {
    ticker.shutdown();
  }

  /** Its clock advances only during a slow call. */
  private final class SlowMachine implements ReplicaMachine {
    private final AtomicLong nanos = new AtomicLong();

    private void delayCall(String resource) {
      if (slowResources.contains(resource)) {
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(callSeconds));
        try {
          Thread.sleep(REAL_CALL_MILLIS);
        } catch (InterruptedException exception) {
          throw new AssertionError(exception);
        }
      }
    }

    @Override
    public long readNanos() {
      return nanos.get();
    }

    @Override
    public long readRaftMillis() {
      return raftMillis.get();
    }

    @Override
    public Executor wrapExecutor(String name, Executor executor) {
      return task ->
          executor.execute(
              () -> {
                delayCall(name);
                task.run();
              });
    }

    @Override
    public void syncFile(Path file) throws IOException {
      delayCall("files");
      ReplicaMachine.super.syncFile(file);
    }

    @Override
    public byte[] readFile(Path file) throws IOException {
      delayCall("files");
      return ReplicaMachine.super.readFile(file);
    }
  }

  @ParameterizedTest
  @CsvSource({"files, 12", "log, 6", "snapshot, 12", "apply, 12"})
  void uploadsBackupAndCatchUpFinishWithinBoundedTerms(String resource, int seconds)
      throws Exception {
    callSeconds = seconds;
    Path archive = directory.resolve("backup");
    int uploadCount = 3;
    try (TestReplicas replicas = new TestReplicas(directory.resolve("cluster"), MEMBER_COUNT)) {
      replicas.machineFactory = SlowMachine::new;
      replicas.getBackups().formatDirectories();
      Ledger.wrapDatabase(replicas.startMembers()).migrateSchema();
      for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
        replicas.waitUntilReady(memberId);
      }
      long firstTerm = Collections.max(replicas.terms);
      slowResources = Set.of(resource);

      for (int seed = 0; seed < uploadCount; seed++) {
        byte[] content = createContent(seed);
        TestReplicas.waitUntil(
            "an upload is acknowledged",
            () ->
                !Ledger.wrapDatabase(replicas.waitForLeader())
                    .artifacts()
                    .saveArtifact(content)
                    .isEmpty());
      }
      TestReplicas.waitUntil(
          "a backup is saved",
          () -> {
            try (OutputStream output = Files.newOutputStream(archive)) {
              replicas.waitForLeader().writeBackup(output);
            }
            return true;
          });
      int emptiedId = (replicas.waitForLeader().getMembership().memberId() + 1) % MEMBER_COUNT;
      replicas.stopMember(emptiedId);
      PrivateDirectories.createEmptyDirectory(replicas.getDirectory(emptiedId));
      replicas.startMember(emptiedId);
      replicas.waitUntilReady(emptiedId);

      assertThat(Collections.max(replicas.terms) - firstTerm)
          .isLessThanOrEqualTo(MAX_NEW_TERM_COUNT);
      assertThat(replicas.getMember(emptiedId).getFileReplicator().getFiles().listHashes())
          .hasSize(uploadCount);
      slowResources = Set.of();
    }
    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      restored.getBackups().restoreArchive(archive);
      ArtifactTable artifacts = Ledger.wrapDatabase(restored.startMembers()).artifacts();
      for (int seed = 0; seed < uploadCount; seed++) {
        assertThat(artifacts.findArtifact(ArtifactTable.computeHash(createContent(seed))))
            .contains(createContent(seed));
      }
    }
  }

  private static byte[] createContent(int seed) {
    byte[] content = new byte[UpdateRecorder.MIN_FILE_BYTES];
    new Random(seed).nextBytes(content);
    return content;
  }
}
