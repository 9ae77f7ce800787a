package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.BootstrapOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.LibraryRelease;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.target.optional.BackupTools;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Restores with {@link JRaftUtils#bootstrap}, which creates a node from an application's state. The
 * file is the application's: the index of its last command, and then a snapshot.
 */
final class SofaBackupTools implements BackupTools {
  static InputStream captureBackup(KeyValueStateMachine stateMachine) {
    SnapshotSource source = stateMachine.captureSnapshot();
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(Long.BYTES + source.getTotalBytes()));
    bytes.putLong(source.getState().lastCommandIndex());
    source.readBytes(bytes);
    return new ByteArrayInputStream(bytes.array());
  }

  @Override
  public Set<Feature> getFeatures() {
    return Set.of(Feature.ONLINE_BACKUP);
  }

  @Override
  public void saveBackup(InputStream backup, Path file) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    writeDurably(temporary, backup.readAllBytes());
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(Objects.requireNonNull(file.getParent()));
  }

  @Override
  public void restoreNode(NewVoter voter, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Path directory = voter.dataDirectory();
    emptyDirectory(directory);
    if (Boolean.parseBoolean(voter.librarySettings().get("election_priorities"))) {
      SofaConversions.enablePriorities();
    }

    BootstrapOptions options = new BootstrapOptions();
    if (LibraryRelease.hasMethod(BootstrapOptions.class, "setGroupId")) {
      options.setGroupId(SofaNode.GROUP_ID);
    }
    options.setGroupConf(
        SofaConversions.createConfiguration(voter.initialConfiguration().voters(), 0));
    options.setLastLogIndex(ByteBuffer.wrap(bytes).getLong());
    options.setFsm(new RestoredState(Arrays.copyOfRange(bytes, Long.BYTES, bytes.length)));
    options.setLogUri(SofaTarget.LOG_URI);
    options.setRaftMetaUri(directory.resolve(SofaTarget.META_DIRECTORY).toString());
    options.setSnapshotUri(directory.resolve(SofaTarget.SNAPSHOT_DIRECTORY).toString());
    try {
      if (!JRaftUtils.bootstrap(options)) {
        throw new IOException("JRaftUtils.bootstrap returned false");
      }
    } catch (InterruptedException exception) {
      throw new IOException(exception);
    }
  }

  /** A bootstrap needs empty storage, also when it is repeated. */
  private static void emptyDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static void writeDurably(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes);
    syncPath(file);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** The state machine of which a bootstrap takes a snapshot. */
  private static final class RestoredState extends StateMachineAdapter {
    private final byte[] snapshot;

    RestoredState(byte[] snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public void onApply(Iterator entries) {
      throw new IllegalStateException("a bootstrap applies no entry");
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
      String name = SofaStateMachine.getFileName(0);
      try {
        writeDurably(Path.of(writer.getPath(), name), snapshot);
      } catch (IOException exception) {
        done.run(new Status(RaftError.EIO, "%s", exception));
        return;
      }
      writer.addFile(name);
      done.run(Status.OK());
    }
  }
}
