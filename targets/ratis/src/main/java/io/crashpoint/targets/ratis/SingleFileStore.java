package io.crashpoint.targets.ratis;

import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.SnapshotSource;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** One file for each snapshot, with an MD5 file, in Ratis's own snapshot storage. */
final class SingleFileStore extends SimpleStateMachineStorage implements SnapshotStore {
  private final NodeSettings settings;

  /** Whether the superclass tracks the newest snapshot. Before release 3.1 it cannot reload it. */
  private final boolean cachedByLibrary;

  private @Nullable RaftStorage raftStorage;
  private @Nullable SingleFileSnapshotInfo newestSnapshot;

  SingleFileStore(NodeSettings settings) {
    this.settings = settings;
    cachedByLibrary = settings.getLibrarySetting(RatisSettings.SNAPSHOT_STORE).equals("cached");
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    raftStorage = storage;
    super.init(storage);
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return newestSnapshot == null ? super.getLatestSnapshot() : newestSnapshot;
  }

  @Override
  public @Nullable SnapshotInfo reloadSnapshot() throws IOException {
    if (cachedByLibrary) {
      return loadLatestSnapshot();
    }
    SimpleStateMachineStorage reloaded = new SimpleStateMachineStorage();
    reloaded.init(raftStorage);
    SingleFileSnapshotInfo snapshot = reloaded.getLatestSnapshot();
    if (snapshot != null) {
      newestSnapshot = snapshot;
    }
    return snapshot;
  }

  @Override
  public void saveSnapshot(TermIndex last, SnapshotSource source) throws IOException {
    File file = getSnapshotFile(last.getTerm(), last.getIndex());
    Path temporaryFile = file.toPath().resolveSibling("snapshot.tmp");
    MessageDigest digester = SnapshotStore.createDigester();
    boolean streamed = settings.isLibraryEnabled(RatisSettings.STREAM_DIGEST);
    try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
      source.writeTo(streamed ? new DigestOutputStream(stream, digester) : stream, Long.MAX_VALUE);
      stream.getFD().sync();
    }
    Files.move(temporaryFile, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
    MD5Hash digest =
        streamed ? SnapshotStore.createHash(digester) : MD5FileUtil.computeMd5ForFile(file);
    MD5FileUtil.saveMD5File(file, digest);
    SnapshotStore.syncDirectory(file.getParentFile().toPath());
    boolean reported = settings.isLibraryEnabled(RatisSettings.REPORT_DIGEST);
    SingleFileSnapshotInfo snapshot =
        new SingleFileSnapshotInfo(
            new FileInfo(file.toPath(), reported ? digest : null), last.getTerm(), last.getIndex());
    if (cachedByLibrary) {
      updateLatestSnapshot(snapshot);
    } else {
      newestSnapshot = snapshot;
    }
  }
}
