package io.crashpoint.targets.ratis;

import io.crashpoint.target.SnapshotSource;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.ReflectionUtils;
import org.jspecify.annotations.Nullable;

/** An application's layout of its snapshot files, which Ratis sends, installs and cleans up. */
interface SnapshotStore extends StateMachineStorage {
  /**
   * Returns the newest snapshot on the disk, after a start or an install; null if there is none.
   */
  @Nullable SnapshotInfo reloadSnapshot() throws IOException;

  /** Stores a snapshot through {@code last}. Its files and their names are durable on return. */
  void saveSnapshot(TermIndex last, SnapshotSource source) throws IOException;

  static MessageDigest createDigester() {
    return JavaUtils.callAsUnchecked(() -> MessageDigest.getInstance("MD5"));
  }

  /** The constructor of {@link MD5Hash} is public in some releases and private in others. */
  static MD5Hash createHash(MessageDigest digester) {
    return ReflectionUtils.newInstance(
        MD5Hash.class, new Class<?>[] {byte[].class}, (Object) digester.digest());
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
