package io.crashpoint.targets.ratis;

import io.crashpoint.target.SnapshotSource;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A directory of several files for each snapshot, as an application with a database has. */
final class DirectoryStore implements SnapshotStore {
  private static final List<String> FILE_NAMES = List.of("part-1", "part-2", "part-3");

  private @Nullable Path root;
  private @Nullable SnapshotInfo newestSnapshot;

  @Override
  public void init(RaftStorage storage) throws IOException {
    root = Files.createDirectories(storage.getStorageDir().getStateMachineDir().toPath());
  }

  @Override
  public void format() {}

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return newestSnapshot;
  }

  @Override
  public @Nullable SnapshotInfo reloadSnapshot() throws IOException {
    newestSnapshot = listSnapshots().stream().findFirst().map(this::describeSnapshot).orElse(null);
    return newestSnapshot;
  }

  @Override
  public void saveSnapshot(TermIndex last, SnapshotSource source) throws IOException {
    if (!listSnapshots().contains(last)) {
      Path temporaryDirectory = getRoot().resolve("snapshot.tmp");
      FileUtils.deleteFully(temporaryDirectory);
      Files.createDirectory(temporaryDirectory);
      for (String name : FILE_NAMES) {
        try (FileOutputStream stream =
            new FileOutputStream(temporaryDirectory.resolve(name).toFile())) {
          source.writeTo(stream, source.getTotalBytes() / FILE_NAMES.size() + 1);
          stream.getFD().sync();
        }
      }
      SnapshotStore.syncDirectory(temporaryDirectory);
      Files.move(temporaryDirectory, getDirectory(last), StandardCopyOption.ATOMIC_MOVE);
    }
    SnapshotStore.syncDirectory(getRoot());
    newestSnapshot = describeSnapshot(last);
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    List<TermIndex> snapshots = listSnapshots();
    int retainedCount = policy.getNumSnapshotsRetained();
    for (int index = retainedCount; retainedCount > 0 && index < snapshots.size(); index++) {
      FileUtils.deleteFully(getDirectory(snapshots.get(index)));
    }
  }

  /** Returns the last entry of each snapshot, newest first. */
  private List<TermIndex> listSnapshots() throws IOException {
    try (Stream<Path> paths = Files.list(getRoot())) {
      return paths
          .map(Path::toFile)
          .filter(
              file -> SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches())
          .map(SimpleStateMachineStorage::getTermIndexFromSnapshotFile)
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  private SnapshotInfo describeSnapshot(TermIndex last) {
    return new FileListSnapshotInfo(
        FILE_NAMES.stream()
            .map(name -> new FileInfo(getDirectory(last).resolve(name), null))
            .toList(),
        last.getTerm(),
        last.getIndex());
  }

  private Path getDirectory(TermIndex last) {
    return getRoot()
        .resolve(SimpleStateMachineStorage.getSnapshotFileName(last.getTerm(), last.getIndex()));
  }

  private Path getRoot() {
    return Objects.requireNonNull(root);
  }
}
