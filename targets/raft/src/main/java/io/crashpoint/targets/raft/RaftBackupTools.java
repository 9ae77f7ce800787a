package io.crashpoint.targets.raft;

import io.crashpoint.raft.admin.Backups;
import io.crashpoint.target.optional.BackupTools;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Forwards the operator's commands to {@link Backups}. */
final class RaftBackupTools implements BackupTools {
  static UUID createClusterId(int clusterNumber) {
    return UUID.nameUUIDFromBytes(ByteBuffer.allocate(Integer.BYTES).putInt(clusterNumber).array());
  }

  @Override
  public Set<Feature> getFeatures() {
    return EnumSet.allOf(Feature.class);
  }

  @Override
  public void saveBackup(InputStream backup, Path file) throws IOException {
    Backups.saveBackup(backup, file);
  }

  @Override
  public void exportDirectories(List<Path> dataDirectories, Path file) throws IOException {
    Backups.exportDirectories(
        dataDirectories.stream().map(path -> path.resolve(RaftTarget.DIRECTORY_NAME)).toList(),
        file);
  }

  @Override
  public void restoreNode(NewVoter voter, Path file) throws IOException {
    Backups.restoreBackup(
        file,
        createClusterId(voter.clusterNumber()),
        voter.nodeId(),
        voter.dataDirectory().resolve(RaftTarget.DIRECTORY_NAME),
        TraceConversions.toNodeSet(voter.initialConfiguration().voters()));
  }
}
