package io.crashpoint.targets.jgroups;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.jgroups.BytesMessage;
import org.jgroups.protocols.raft.AppendResult;
import org.jgroups.protocols.raft.PersistentState;
import org.jgroups.util.ByteArrayDataOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the findings that lose data, without the simulator. Each test starts with a follower
 * that holds the commands a, b and c of term 1, and has committed a.
 */
class DataLossTest {
  private static final int ENTRY_HEADER_BYTES = 26;

  @TempDir Path directory;
  private RealMember member;

  @BeforeEach
  void startMember() throws Exception {
    member = new RealMember(directory);
    assertThat(member.appendEntries(0, 0, 1, "abc", 1).index()).isEqualTo(3);
  }

  @AfterEach
  void stopMember() {
    member.raft.stop();
  }

  @Test
  void j1StoresAVoteWithoutASync() throws Exception {
    assertThat(listSyncs(() -> member.appendEntries(3, 1, 1, "d", 1))).contains("entries.raft");
    assertThat(listSyncs(() -> member.raft.votedFor(RealMember.LEADER))).isEmpty();
  }

  @Test
  void j2AndJ9CompactWithoutASyncOfTheSnapshotOrTheNewLog() throws Exception {
    member.appendEntries(3, 1, 1, "d", 2);
    assertThat(listSyncs(() -> member.raft.snapshotAsync().get())).isEmpty();

    Files.write(resolveFile("entries.raft"), new byte[0]);
    restartMember();
    assertThat(member.raft.lastAppended()).isZero();

    Files.write(resolveFile("state_snapshot.raft"), new byte[0]);
    assertThatThrownBy(this::restartMember).isInstanceOf(IOException.class);
  }

  @Test
  void j3AppliesACommandTwiceIfTheLogWasNotCompacted() throws Exception {
    byte[] log = Files.readAllBytes(resolveFile("entries.raft"));
    member.raft.snapshot();
    Files.write(resolveFile("entries.raft"), log);
    restartMember();
    assertThat(member.state).isEqualTo("aa");
  }

  @Test
  void j5LosesItsLogAtARestartAfterAnInstall() throws Exception {
    installSnapshot("abcd", List.of("A", "B", "C"));
    assertThat(member.appendEntries(4, 1, 1, "e", 4).index()).isEqualTo(5);
    restartMember();
    assertThat(member.raft.lastAppended()).isZero();
  }

  @Test
  void j6OverwritesItsTermWithThatOfAnEntry() throws Exception {
    member.raft.currentTerm(5);
    member.appendEntries(3, 1, 1, "d", 1);
    restartMember();
    assertThat(member.raft.currentTerm()).isEqualTo(1);
  }

  @Test
  void j7CannotRestartIfTheSizeOfAVoteWasStoredWithoutItsBytes() throws Exception {
    Path metadata = resolveFile("metadata.raft");
    byte[] bytesBeforeVote = Files.readAllBytes(metadata);
    member.raft.votedFor(RealMember.LEADER);
    Files.write(metadata, Arrays.copyOf(bytesBeforeVote, (int) Files.size(metadata)));
    assertThatThrownBy(this::restartMember).isInstanceOf(EOFException.class);
  }

  @Test
  void j8AppliesAnEntryWhosePayloadWasNotWritten() throws Exception {
    byte[] log = Files.readAllBytes(resolveFile("entries.raft"));
    log[3 * (ENTRY_HEADER_BYTES + 1) - 1] = 0;
    Files.write(resolveFile("entries.raft"), log);
    restartMember();
    member.appendEntries(2, 1, 1, "c", 3);
    assertThat(member.state).isEqualTo("ab\0");
  }

  @Test
  void j10AcknowledgesARecoveredEntryWithoutASync() throws Exception {
    List<String> syncedNames =
        listSyncs(
            () -> {
              restartMember();
              return assertThat(member.appendEntries(2, 1, 1, "c", 1).success()).isTrue();
            });
    assertThat(syncedNames).isEmpty();
  }

  @Test
  void j12AppliesTheEntriesOfAFormerLeaderOnACommitMessage() {
    member.raft.currentTerm(2);
    member.appendEntries(0, 0, 2, "", 3);
    assertThat(member.state).isEqualTo("abc");
  }

  @Test
  void j13AcknowledgesEntriesThatTheLeaderDidNotSend() {
    member.raft.currentTerm(2);
    AppendResult result = member.appendEntries(0, 0, 1, "a", 1);
    assertThat(result.success()).isTrue();
    assertThat(result.index()).isEqualTo(3);
  }

  @Test
  void j14DeletesMatchingEntriesBeforeAConflict() {
    assertThat(member.appendEntries(3, 2, 2, "x", 2).success()).isFalse();
    assertThat(member.raft.lastAppended()).isEqualTo(1);
  }

  @Test
  void j15DiscardsAcknowledgedEntriesAfterAnInstalledSnapshot() throws Exception {
    installSnapshot("ab", List.of("A", "B", "C"));
    assertThat(member.raft.lastAppended()).isEqualTo(2);
  }

  @Test
  void j16KeepsItsMajorityWhenASnapshotChangesTheMembers() throws Exception {
    installSnapshot("abcd", List.of("A", "B", "C", "D", "E"));
    restartMember();
    assertThat(member.raft.members()).hasSize(5);
    assertThat(member.raft.majority()).isEqualTo(2);
  }

  @Test
  void j22DeletesTheLogBeforeItRenamesTheCompactedCopy() throws Exception {
    Path log = resolveFile("entries.raft");
    List<String> events = new ArrayList<>();
    try (WatchService watcher = log.getFileSystem().newWatchService()) {
      resolveFile("").register(watcher, ENTRY_CREATE, ENTRY_DELETE);
      member.appendEntries(3, 1, 1, "d", 2);
      member.raft.snapshot();
      Files.createFile(resolveFile("end"));
      while (!events.contains("ENTRY_CREATE end")) {
        WatchKey key = watcher.take();
        key.pollEvents().forEach(event -> events.add(event.kind() + " " + event.context()));
        key.reset();
      }
    }
    // A rename over an existing file reports no deletion of that file.
    assertThat(events)
        .containsSequence(
            "ENTRY_DELETE entries.raft",
            "ENTRY_DELETE entries.raft.tmp",
            "ENTRY_CREATE entries.raft");

    Files.move(log, resolveFile("entries.raft.tmp"));
    restartMember();
    assertThat(member.raft.lastAppended()).isZero();
  }

  private void installSnapshot(String state, List<String> members) throws IOException {
    ByteArrayDataOutputStream output = new ByteArrayDataOutputStream();
    PersistentState header = new PersistentState();
    header.setMembers(members);
    header.writeTo(output);
    output.writeUTF(state);
    member
        .raft
        .impl()
        .handleInstallSnapshotRequest(
            new BytesMessage(null, output.getBuffer()), RealMember.LEADER, state.length(), 1);
    assertThat(member.state).isEqualTo(state);
  }

  private void restartMember() throws Exception {
    member.raft.stop();
    member = new RealMember(directory);
  }

  private Path resolveFile(String name) {
    return directory.resolve("B.log").resolve(name);
  }

  /** Flight Recorder observes each {@code FileChannel.force}. */
  private List<String> listSyncs(Callable<?> action) throws Exception {
    Path events = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.call();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")).getFileName().toString())
        .toList();
  }
}
