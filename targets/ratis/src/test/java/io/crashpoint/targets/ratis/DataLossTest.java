package io.crashpoint.targets.ratis;

import static io.crashpoint.targets.ratis.LeaderRequests.GROUP;
import static io.crashpoint.targets.ratis.LeaderRequests.HEADER;
import static io.crashpoint.targets.ratis.LeaderRequests.INITIAL_VOTERS;
import static io.crashpoint.targets.ratis.LeaderRequests.NEW_VOTERS;
import static io.crashpoint.targets.ratis.LeaderRequests.createAppend;
import static io.crashpoint.targets.ratis.LeaderRequests.createChunk;
import static io.crashpoint.targets.ratis.LeaderRequests.createConfiguration;
import static io.crashpoint.targets.ratis.LeaderRequests.createInstall;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the findings that lose data, without the simulator. A test shows that a sync is
 * missing, and edits a copy of the files as a power loss could.
 */
@Timeout(120)
class DataLossTest {
  private RealFollower follower;

  @BeforeEach
  void startFollower(@TempDir Path directory) throws Exception {
    follower = new RealFollower(directory.resolve("data"));
  }

  @Test
  void r1AcknowledgesASnapshotThatItNeverSynced() throws Exception {
    RealFollower.Exchange exchange = follower.sendRequest(createInstall());
    assertThat(exchange.reply().success()).isTrue();
    assertThat(exchange.syncedNames())
        .contains("snapshot.1_9.md5.tmp")
        .doesNotContain("snapshot.1_9");
    assertThat(restartOn(follower.copyDirectory("kept")).state().intact()).isTrue();

    Path copy = follower.copyDirectory("lost");
    Files.write(copy.resolve(GROUP + "/sm/snapshot.1_9"), new byte[0]);
    RecoveredState state = restartOn(copy);
    assertThat(state.snapshot().index()).isEqualTo(10);
    assertThat(state.state().intact()).isFalse();
  }

  @Test
  void r2GrantsAVoteWithoutASyncOfTheDirectory() throws Exception {
    RealFollower.Exchange exchange =
        follower.sendRequest(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(HEADER)
                .setCandidateTerm(1)
                .build());
    assertThat(exchange.reply().success()).isTrue();
    assertThat(exchange.syncedNames()).containsOnly("raft-meta.tmp");
  }

  @Test
  void r3StartsWithoutASnapshotThatWasMovedAside() throws Exception {
    assertThat(follower.sendRequest(createInstall()).reply().success()).isTrue();
    assertThat(follower.sendRequest(createAppend(10)).reply().success()).isTrue();
    Path group = follower.copyDirectory("killed").resolve(GROUP.toString());
    Files.move(group.resolve("sm"), group.resolve("sm.tmp20270101-000000_000"));
    RecoveredState state = restartOn(group.getParent());
    assertThat(state.snapshot()).isNull();
    assertThat(state.entries().get(0).index()).isEqualTo(11);
  }

  @Test
  void r4RecoversTheVotersOfAnInstallThatNeverFinished() throws Exception {
    InstallSnapshotRequestProto.Builder request =
        createInstall().toBuilder()
            .setLastRaftConfigurationLogEntryProto(createConfiguration(1, 8, NEW_VOTERS));
    request.getSnapshotChunkBuilder().setDone(false);
    follower.sendRequest(request.build());

    RecoveredState state = restartOn(follower.copyDirectory("killed"));
    assertThat(state.lastIndex()).isZero();
    assertThat(state.configuration().voters()).isEqualTo(NEW_VOTERS);
  }

  @Test
  void r5AcknowledgesARecoveredEntryWithoutASync() throws Exception {
    assertThat(follower.sendRequest(createAppend(0)).syncedNames()).contains("log_inprogress_0");
    Path copy = follower.copyDirectory("unsynced");
    RealFollower restarted = new RealFollower(copy);
    RealFollower.Exchange exchange = restarted.sendRequest(createAppend(0));
    assertThat(exchange.reply().success()).isTrue();
    assertThat(exchange.reply().index()).isEqualTo(1);
    assertThat(restarted.getNamesSyncedAtStart()).containsOnly("raft-meta.bootstrap.tmp");
    assertThat(exchange.syncedNames()).doesNotContain("log_inprogress_0");
  }

  @Test
  void r6FormatsItsStorageWhenAListingFails() throws Exception {
    assertThat(follower.sendRequest(createAppend(0)).reply().success()).isTrue();
    Path copy = follower.copyDirectory("unlisted");
    File unlistable =
        new File(copy.toString()) {
          @Override
          public File[] listFiles() {
            return null; // As File does on any I/O error, such as too many open files.
          }
        };
    RaftProperties properties =
        new RaftProperties() {
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return List.of(unlistable);
          }
        };
    Path segment = copy.resolve(GROUP + "/current/log_inprogress_0");
    assertThat(segment).exists();
    StorageImplUtils.initRaftStorage(
            GROUP.toString(), RaftStorage.StartupOption.RECOVER, properties)
        .close();
    assertThat(segment).doesNotExist();
  }

  @Test
  void r11AcknowledgesItsFirstEntryBeforeTheSync() throws Exception {
    RealFollower asynchronous = startWithAsynchronousFlush();
    CompletableFuture<Void> delayEnd = asynchronous.delaySyncs();
    asynchronous.postRequest(createAppend(0));
    assertThat(asynchronous.waitForReply().success()).isTrue();
    assertThat(isSyncPending(asynchronous)).isTrue();
    delayEnd.complete(null);
  }

  @Test
  void r12OverwritesAGrantedVoteWithAnOlderTerm() throws Exception {
    follower =
        new RealFollower(
            follower.getDirectory().resolveSibling("candidate"),
            Map.of("leaderelection_pre-vote", "false"));
    RaftStorageMetadataFile metadataFile =
        follower.readWorkerField("storage", RaftStorage.class).getMetadataFile();
    Semaphore writeStart = new Semaphore(0);
    CompletableFuture<Void> delayEnd = new CompletableFuture<>();
    delayNextWrite(metadataFile, writeStart, delayEnd);

    follower.startElection();
    writeStart.acquire();
    follower.postRequest(
        RequestVoteRequestProto.newBuilder().setServerRequest(HEADER).setCandidateTerm(3).build());
    waitForStoredTerm(metadataFile, 3);
    delayEnd.complete(null);
    assertThat(follower.waitForReply()).matches(reply -> reply.success() && reply.term() == 3);
    waitForStoredTerm(metadataFile, 1);

    assertThat(restartOn(follower.copyDirectory("killed")).term()).isEqualTo(1);
  }

  @Test
  void r13AcknowledgesEntriesInATermThatItFailedToStore() throws Exception {
    Path temporaryFile = follower.getDirectory().resolve(GROUP + "/current/raft-meta.tmp");
    Files.createDirectory(temporaryFile); // Opening it for a write fails.
    assertThat(follower.sendRequest(createAppend(0)).reply().success()).isFalse();
    Files.deleteIfExists(temporaryFile);
    assertThat(follower.sendRequest(createAppend(0)).reply().success()).isTrue();
    assertThat(restartOn(follower.copyDirectory("killed")).term()).isZero();
  }

  @Test
  void r16ReportsNoSnapshotWhileAListingFails() throws Exception {
    follower.sendRequest(createInstall());
    follower.waitForStateMachineEvent();
    SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    Path snapshots = follower.getDirectory().resolve(GROUP + "/sm");
    Path movedSnapshots = Files.move(snapshots, snapshots.resolveSibling("unlistable"));

    storage.init(follower.readWorkerField("storage", RaftStorage.class));
    assertThat(storage.getLatestSnapshot()).isNull();
    Files.move(movedSnapshots, snapshots);
    assertThat(storage.getLatestSnapshot().getIndex()).isEqualTo(9);
  }

  @Test
  void r18AcknowledgesAnEntryWhoseSyncFailed() throws Exception {
    RealFollower asynchronous = startWithAsynchronousFlush();
    asynchronous.sendRequest(createAppend(0, 2));
    CompletableFuture<Void> delayEnd = asynchronous.delaySyncs();
    asynchronous.postRequest(createAppend(2));
    while (!isSyncPending(asynchronous)) {
      Thread.sleep(1);
    }
    asynchronous.readWorkerField("out.out.fileChannel", FileChannel.class).close();
    delayEnd.complete(null);
    assertThat(asynchronous.waitForReply().success()).isTrue();
    assertThat(getLastSync(asynchronous)).isCompletedExceptionally();
  }

  @Test
  void r19AcknowledgesALongerAppendWithoutWritingIt() throws Exception {
    Semaphore submittedAppends = new Semaphore(0);
    CompletableFuture<Void> delayEnd = new CompletableFuture<>();
    CodeInjectionForTesting.put(
        "SegmentedRaftLogWorker.runWorker", (local, remote, arguments) -> delayEnd.join() == null);
    CodeInjectionForTesting.put(
        "RaftServerImpl.appendEntries.logComplete",
        (local, remote, arguments) -> {
          submittedAppends.release();
          return true;
        });
    RealFollower slow = new RealFollower(follower.getDirectory().resolveSibling("slow"));
    for (int entryCount : List.of(2, 5)) {
      slow.postRequest(createAppend(0, entryCount));
      submittedAppends.acquire();
    }
    delayEnd.complete(null);
    assertThat(List.of(slow.waitForReply(), slow.waitForReply()))
        .anyMatch(reply -> reply.success() && reply.index() == 5);
    assertThat(restartOn(slow.copyDirectory("killed")).lastIndex()).isEqualTo(2);
  }

  @Test
  void r20AppliesAFirstEntryThatTheLeaderNeverMatched() throws Exception {
    follower.sendRequest(createAppend(0));
    follower.sendRequest(
        createAppend(0, 0).toBuilder().setLeaderTerm(2).setLeaderCommit(0).build());
    assertThat(follower.waitForStateMachineEvent()).isInstanceOf(Event.Applied.class);
  }

  @Test
  void r26ForgetsAVoterChangeThatReplacesAnEntry() throws Exception {
    follower.sendRequest(createAppend(0));
    follower.sendRequest(
        createAppend(0, 0).toBuilder()
            .setLeaderTerm(2)
            .addEntries(createConfiguration(2, 0, NEW_VOTERS))
            .build());

    RaftServer.Division division = follower.readWorkerField("server", RaftServer.Division.class);
    assertThat(division.getRaftLog().get(0).hasConfigurationEntry()).isTrue();
    assertThat(division.getRaftConf().getCurrentPeers())
        .containsExactlyInAnyOrderElementsOf(RatisConversions.createPeers(INITIAL_VOTERS));
  }

  @Test
  void r27ForgetsAVoterChangeAfterALateAppend() throws Exception {
    follower.sendRequest(
        createAppend(0).toBuilder().addEntries(createConfiguration(1, 1, NEW_VOTERS)).build());
    RaftServer.Division division = follower.readWorkerField("server", RaftServer.Division.class);
    assertThat(division.getRaftConf().getLogEntryIndex()).isEqualTo(1);

    follower.sendRequest(createAppend(0));

    assertThat(division.getRaftLog().get(1).hasConfigurationEntry()).isTrue();
    assertThat(division.getRaftConf().getCurrentPeers())
        .containsExactlyInAnyOrderElementsOf(RatisConversions.createPeers(INITIAL_VOTERS));
  }

  @Test
  void r27TakesItsVotersFromARequestThatItRejects() throws Exception {
    follower.sendRequest(
        createAppend(0, 0).toBuilder()
            .setLeaderTerm(2)
            .addEntries(createConfiguration(1, 0, INITIAL_VOTERS))
            .addEntries(createConfiguration(2, 1, NEW_VOTERS))
            .build());
    RaftServer.Division division = follower.readWorkerField("server", RaftServer.Division.class);
    assertThat(division.getRaftConf().getLogEntryIndex()).isEqualTo(1);

    RealFollower.Exchange exchange =
        follower.sendRequest(
            createInstall().toBuilder()
                .setLastRaftConfigurationLogEntryProto(createConfiguration(1, 0, INITIAL_VOTERS))
                .build());

    assertThat(exchange.reply().success()).isFalse();
    assertThat(division.getRaftConf().getCurrentPeers())
        .containsExactlyInAnyOrderElementsOf(RatisConversions.createPeers(INITIAL_VOTERS));
  }

  @Test
  void r32PublishesASnapshotWithAHole() throws Exception {
    follower.sendRequest(createChunk("abandoned", 0));
    follower.sendRequest(createChunk("current", 0));
    follower.sendRequest(createChunk("current", 1));
    follower.sendRequest(createChunk("current", 0));
    follower.sendRequest(createChunk("abandoned", 1));

    assertThat(follower.sendRequest(createChunk("current", 2)).reply().success()).isTrue();
    assertThat(follower.waitForStateMachineEvent())
        .isInstanceOfSatisfying(
            Event.SnapshotRestored.class,
            restored -> assertThat(restored.state().intact()).isFalse());
  }

  /** Suspends the next writer before it opens the temporary file, as a preemption does. */
  private static void delayNextWrite(
      RaftStorageMetadataFile metadataFile, Semaphore writeStart, CompletableFuture<Void> delayEnd)
      throws ReflectiveOperationException {
    Field field = metadataFile.getClass().getDeclaredField("file");
    field.setAccessible(true);
    AtomicBoolean delayed = new AtomicBoolean();
    field.set(
        metadataFile,
        new File(field.get(metadataFile).toString()) {
          @Override
          public File getParentFile() {
            if (!delayed.getAndSet(true)) {
              writeStart.release();
              delayEnd.join();
            }
            return super.getParentFile();
          }
        });
  }

  private static void waitForStoredTerm(RaftStorageMetadataFile metadataFile, long term)
      throws Exception {
    while (metadataFile.getMetadata().getTerm() != term) {
      Thread.sleep(1);
    }
  }

  private RealFollower startWithAsynchronousFlush() throws Exception {
    return new RealFollower(
        follower.getDirectory().resolveSibling("asynchronous"),
        Map.of("log_async-flush_enabled", "true"));
  }

  private static CompletableFuture<?> getLastSync(RealFollower server) throws IOException {
    return (CompletableFuture<?>)
        server.readWorkerField("out.out.flushFuture", AtomicReference.class).get();
  }

  private static boolean isSyncPending(RealFollower server) throws IOException {
    return !getLastSync(server).isDone();
  }

  private static RecoveredState restartOn(Path directory) throws Exception {
    return new RealFollower(directory).getRecoveredState();
  }
}
