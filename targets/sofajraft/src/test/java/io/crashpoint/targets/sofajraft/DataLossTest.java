package io.crashpoint.targets.sofajraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.FSMCallerImpl;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.NodeMetrics;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Reproduces the findings that lose data with the library's stores on real files. */
class DataLossTest {
  /** Runs when the follower has opened its copy of the snapshot's file and requests the content. */
  private interface TransferFault {
    void injectFault(Object copySession) throws IOException;
  }

  @TempDir Path directory;

  @Test
  void s1LoadsAConfigurationWhoseEntryWasTruncated() throws Exception {
    RocksDBLogStorage log = openLog(new ConfigurationManager());
    LogEntry entry = appendConfiguration(log);
    // The first of the two writes of truncateSuffix(0).
    PrivateMembers members = new PrivateMembers(RocksDBLogStorage.class, log);
    members
        .readField("db", RocksDB.class)
        .deleteRange(
            members.readField("defaultHandle", ColumnFamilyHandle.class),
            ByteBuffer.allocate(Long.BYTES).putLong(1).array(),
            ByteBuffer.allocate(Long.BYTES).putLong(2).array());
    log.shutdown();

    ConfigurationManager configurations = new ConfigurationManager();
    log = openLog(configurations);
    assertThat(log.getLastLogIndex()).isZero();
    assertThat(configurations.getLastConfiguration().getConf().getPeers())
        .isEqualTo(entry.getPeers());
    log.shutdown();
  }

  @Test
  void s4RecoversAnEntryThatNoLeaderAppended() {
    RocksDBLogStorage log = openLog(new ConfigurationManager());
    log.reset(10);
    log.shutdown();

    log = openLog(new ConfigurationManager());
    assertThat(log.getEntry(log.getLastLogIndex()).getId()).isEqualTo(new LogId(10, 0));
    log.shutdown();
  }

  @Test
  void s6ReportsASuccessfulCopyAndOpensThePreviousSnapshot() throws Exception {
    copySnapshot(openSnapshots(), 5, session -> {});
    Path temporary = directory.resolve("temp");
    LocalSnapshotStorage storage =
        new LocalSnapshotStorage(directory.toString(), "", new RaftOptions()) {
          @Override
          public LocalSnapshotWriter create(boolean fromEmpty) {
            return new LocalSnapshotWriter(temporary.toString(), this, new RaftOptions()) {
              @Override
              public void close() throws IOException {
                // A directory of this name makes the last write of the metadata fail.
                Files.createDirectory(temporary.resolve("__raft_snapshot_meta.tmp"));
                super.close();
              }
            };
          }
        };
    assertThat(storage.init(null)).isTrue();
    Files.createDirectory(temporary);
    SnapshotCopier copier = copySnapshot(storage, 9, session -> {});
    assertThat(copier.isOk()).isTrue();
    assertThat(copier.getReader().load().getLastIncludedIndex()).isEqualTo(5);
  }

  @Test
  void s7PublishesASnapshotWhoseLastWriteFailed() throws Exception {
    SnapshotCopier copier =
        copySnapshot(
            openSnapshots(),
            9,
            // With a closed descriptor, the write of the buffer fails, as it does on a full disk.
            session ->
                new PrivateMembers(session.getClass(), session)
                    .readField("outputStream", OutputStream.class)
                    .close());
    assertThat(copier.isOk()).isTrue();
    assertThat(directory.resolve("snapshot_9/data")).isEmptyFile();
  }

  @Test
  void s8StartsAtTermZeroIfItsVoteFileCannotBeOpened() throws Exception {
    openVoteStore().setTermAndVotedFor(7, SofaConversions.createPeer(1));
    assertThat(openVoteStore().getTerm()).isEqualTo(7);
    // Java reports each failed open as FileNotFoundException: EISDIR here, EIO or EMFILE in a
    // finding.
    Files.delete(directory.resolve("raft_meta"));
    Files.createDirectory(directory.resolve("raft_meta"));
    assertThat(openVoteStore().getTerm()).isZero();
  }

  @Test
  void s10DeletesItsVoteFileAfterAFailedRename() throws Exception {
    openVoteStore().setTermAndVotedFor(7, SofaConversions.createPeer(1));
    Path voteFile = directory.resolve("raft_meta");
    // The rename of a directory over a file fails: with ENOTDIR here, with EIO in a finding.
    Path temporary = Files.createDirectory(directory.resolve("raft_meta.tmp"));
    assertThatIOException()
        .isThrownBy(() -> Files.move(temporary, voteFile, StandardCopyOption.ATOMIC_MOVE));
    assertThat(openVoteStore().getTerm()).isEqualTo(7);

    Utils.atomicMoveFile(temporary.toFile(), voteFile.toFile(), true);
    // Undoes the fallback's second call, which gives the state of a kill before it.
    Files.move(voteFile, temporary);
    assertThat(openVoteStore().getTerm()).isZero();
  }

  @Test
  void s11StartsWithoutASnapshotThatItCannotRead() throws Exception {
    copySnapshot(openSnapshots(), 9, session -> {});
    Path metadata = directory.resolve("snapshot_9/__raft_snapshot_meta");
    Files.delete(metadata);
    Files.createDirectory(metadata);
    assertThat(openSnapshots().open()).isNull();
  }

  @Test
  void s12AcknowledgesARepeatedAppendWhoseWriteFailed() throws Exception {
    RocksDBLogStorage log = new RocksDBLogStorage(directory.toString(), new RaftOptions());
    LogManager manager = openLogManager(log);
    PrivateMembers members = new PrivateMembers(RocksDBLogStorage.class, log);
    // RocksDB fails a synced write without a write-ahead log, as it does after an I/O error.
    members.readField("writeOptions", WriteOptions.class).setDisableWAL(true);
    Lock storageLock = members.readField("writeLock", Lock.class);
    CompletableFuture<Status> firstAppend;
    CompletableFuture<Status> repeatedAppend;
    storageLock.lock();
    try {
      firstAppend = appendFirstEntry(manager);
      repeatedAppend = appendFirstEntry(manager);
    } finally {
      storageLock.unlock();
    }
    assertThat(firstAppend.get().getRaftError()).isEqualTo(RaftError.EIO);
    assertThat(repeatedAppend.get().isOk()).isTrue();
    manager.shutdown();
    manager.join();
    log.shutdown();

    log = openLog(new ConfigurationManager());
    assertThat(log.getLastLogIndex()).isZero();
    log.shutdown();
  }

  @Test
  void s13PublishesTheUnfinishedFileOfTheNextCopy() throws Exception {
    LocalSnapshotStorage storage = openSnapshots();
    SnapshotWriter cancelledCopy = storage.create();
    cancelledCopy.saveMeta(
        SnapshotMeta.newBuilder().setLastIncludedIndex(9).setLastIncludedTerm(1).build());
    Files.writeString(Path.of(cancelledCopy.getPath(), "data"), "state");
    Files.createFile(Path.of(storage.create().getPath(), "data"));
    cancelledCopy.close();
    assertThat(directory.resolve("snapshot_9/data")).isEmptyFile();
  }

  @Test
  void s16DeletesItsSnapshotForAHalfDeletedNewerOne() throws Exception {
    copySnapshot(openSnapshots(), 5, session -> {});
    Files.createDirectory(directory.resolve("snapshot_9"));
    assertThat(openSnapshots().open()).isNull();
    assertThat(directory.resolve("snapshot_5")).doesNotExist();
  }

  @Test
  void s19LoadsAConfigurationWhoseEntryWasCompacted() {
    RocksDBLogStorage log = openLog(new ConfigurationManager());
    appendConfiguration(log);
    // The first write of truncatePrefix(5).
    new PrivateMembers(RocksDBLogStorage.class, log).invokeMethod("saveFirstLogIndex", 5L);
    log.shutdown();

    ConfigurationManager configurations = new ConfigurationManager();
    log = openLog(configurations);
    assertThat(log.getFirstLogIndex()).isEqualTo(5);
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isOne();
    log.shutdown();
  }

  @Test
  void s21LoadsAConfigurationThatAnInstallHadDiscarded() {
    RocksDBLogStorage log = openLog(new ConfigurationManager());
    LogEntry discarded = appendConfiguration(log);
    log.reset(1);
    LogEntry replacement = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    replacement.setId(new LogId(1, 2));
    log.appendEntries(List.of(replacement));
    log.shutdown();

    ConfigurationManager configurations = new ConfigurationManager();
    log = openLog(configurations);
    assertThat(log.getEntry(1).getId()).isEqualTo(replacement.getId());
    assertThat(configurations.getLastConfiguration().getId()).isEqualTo(discarded.getId());
    log.shutdown();
  }

  @Test
  void s22AcknowledgesAnAppliedEntryBeforeItsWrite() throws Exception {
    RocksDBLogStorage log = new RocksDBLogStorage(directory.toString(), new RaftOptions());
    LogManager manager = openLogManager(log);
    Lock storageLock =
        new PrivateMembers(RocksDBLogStorage.class, log).readField("writeLock", Lock.class);
    // The lock holds up the write, as a slow disk does.
    storageLock.lock();
    try {
      CompletableFuture<Status> firstAppend = appendFirstEntry(manager);
      manager.setAppliedId(new LogId(1, 1));
      assertThat(appendFirstEntry(manager).get().isOk()).isTrue();
      assertThat(firstAppend).isNotDone();
      assertThat(log.getLastLogIndex()).isZero();
    } finally {
      storageLock.unlock();
    }
    manager.shutdown();
    manager.join();
    log.shutdown();
  }

  @Test
  void s24DeletesItsSnapshotForANewerOneWhoseRenameIsUndone() throws Exception {
    // The first copy's open reader keeps its directory, as a kill after the second's rename does.
    LocalSnapshotStorage storage = openSnapshots();
    copySnapshot(storage, 5, session -> {});
    copySnapshot(storage, 9, session -> {});
    assertThat(directory.resolve("snapshot_5")).exists();

    openSnapshots();
    // The power loss: that start has not synced the directory.
    Files.move(directory.resolve("snapshot_9"), directory.resolve("temp"));
    assertThat(openSnapshots().open()).isNull();
  }

  private static LogEntry appendConfiguration(RocksDBLogStorage log) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(1, 1));
    entry.setPeers(List.of(SofaConversions.createPeer(3)));
    log.appendEntry(entry);
    return entry;
  }

  private static CompletableFuture<Status> appendFirstEntry(LogManager manager) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(1, 1));
    CompletableFuture<Status> result = new CompletableFuture<>();
    manager.appendEntries(
        new ArrayList<>(List.of(entry)),
        new LogManager.StableClosure() {
          @Override
          public void run(Status status) {
            result.complete(status);
          }
        });
    return result;
  }

  private static LogManager openLogManager(RocksDBLogStorage log) {
    LogManagerOptions options = new LogManagerOptions();
    options.setGroupId("group");
    options.setLogStorage(log);
    options.setConfigurationManager(new ConfigurationManager());
    options.setRaftOptions(new RaftOptions());
    options.setNodeMetrics(new NodeMetrics(false));
    options.setFsmCaller(
        new FSMCallerImpl() {
          @Override
          public boolean onError(RaftException error) {
            return true; // The library's method only queues the error for another thread.
          }
        });
    LogManager manager = new LogManagerImpl();
    assertThat(manager.init(options)).isTrue();
    return manager;
  }

  private RocksDBLogStorage openLog(ConfigurationManager configurations) {
    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId("group");
    options.setConfigurationManager(configurations);
    options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    RocksDBLogStorage log = new RocksDBLogStorage(directory.toString(), new RaftOptions());
    assertThat(log.init(options)).isTrue();
    return log;
  }

  private LocalRaftMetaStorage openVoteStore() {
    RaftMetaStorageOptions options = new RaftMetaStorageOptions();
    options.setNode(new NodeImpl());
    LocalRaftMetaStorage store = new LocalRaftMetaStorage(directory.toString(), new RaftOptions());
    assertThat(store.init(options)).isTrue();
    return store;
  }

  private LocalSnapshotStorage openSnapshots() {
    LocalSnapshotStorage storage =
        new LocalSnapshotStorage(directory.toString(), "", new RaftOptions());
    assertThat(storage.init(null)).isTrue();
    return storage;
  }

  private static SnapshotCopier copySnapshot(
      LocalSnapshotStorage storage, long index, TransferFault fault) throws InterruptedException {
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    table.setMeta(
        SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build());
    table.addFile("data", LocalFileMeta.getDefaultInstance());
    SnapshotCopierOptions options = new SnapshotCopierOptions();
    options.setGroupId("group");
    options.setNodeOptions(new NodeOptions());
    options.setRaftOptions(new RaftOptions());
    options.setRaftClientService(
        new DefaultRaftClientService(null) {
          @Override
          public boolean connect(Endpoint endpoint) {
            return true;
          }

          @Override
          public Future<Message> getFile(
              Endpoint endpoint,
              GetFileRequest request,
              int timeoutMillis,
              RpcResponseClosure<GetFileResponse> done) {
            FutureTask<Message> reply =
                new FutureTask<>(
                    () -> {
                      ByteString content = ByteString.copyFrom(table.saveToByteBufferAsRemote());
                      if (request.getFilename().equals("data")) {
                        content = ByteString.copyFromUtf8("state");
                        fault.injectFault(
                            new PrivateMembers(done.getClass(), done)
                                .readField("this$0", Object.class));
                      }
                      GetFileResponse response =
                          GetFileResponse.newBuilder().setEof(true).setData(content).build();
                      done.setResponse(response);
                      done.run(Status.OK());
                      return response;
                    });
            reply.run();
            return reply;
          }
        });
    SnapshotCopier copier = storage.startToCopyFrom("remote://leader:1/1", options);
    copier.join();
    return copier;
  }
}
