package io.crashpoint.server.config;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.transport.Hmac;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Matches node directories with a cluster. The library stores the id since release 0.5.0. Release
 * 0.4.0 kept a hash of the peer key in the file {@code cluster-id}, and earlier ones kept nothing.
 */
public final class ClusterIdentity {
  private static final String LEGACY_FILE_NAME = "cluster-id";

  private ClusterIdentity() {}

  /** Returns the id in {@code config}, or else the one that release 0.4.0 derived from the key. */
  public static UUID getClusterId(ClusterConfig config, AccessToken peerKey) {
    UUID clusterId = config.clusterId();
    return clusterId != null
        ? clusterId
        : truncateHash(
            Hmac.computeHmac(peerKey, LEGACY_FILE_NAME.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns null for a directory that is not formatted, and the zero id if it names no cluster. */
  public static @Nullable UUID findClusterId(Path nodeDirectory) throws IOException {
    UUID clusterId = NodeDirectories.findClusterId(nodeDirectory);
    Path file = nodeDirectory.resolve(LEGACY_FILE_NAME);
    if (!RaftNode.NO_CLUSTER_ID.equals(clusterId) || Files.notExists(file)) {
      return clusterId;
    }
    String line = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!line.matches("1 [0-9a-f]{64}")) {
      throw new IOException(file + " is damaged, expected format version 1 and a hash");
    }
    return truncateHash(HexFormat.of().parseHex(line.substring(2)));
  }

  /**
   * Refuses a directory that does not name {@code clusterId}, and migrates one of release 0.4.0.
   */
  public static void verifyDirectory(Path nodeDirectory, UUID clusterId) throws IOException {
    if (RaftNode.NO_CLUSTER_ID.equals(findClusterId(nodeDirectory))) {
      throw new IllegalArgumentException(
          nodeDirectory
              + " names no cluster, as before release 0.4.0. If it is this node's current"
              + " directory, run `crashpoint cluster adopt` with the same --data and --node."
              + " Otherwise move it away");
    }
    if (clusterId.equals(findClusterId(nodeDirectory))
        && NodeDirectories.mayBeFormerOnlyVoter(nodeDirectory)) {
      throw new IllegalArgumentException(
          nodeDirectory
              + " is an only voter's from before release 0.5.0, and may be a copy from before its"
              + " cluster grew. If the cluster still has one voter, run `crashpoint cluster adopt`"
              + " with the same --data and --node. Otherwise move it away");
    }
    adoptDirectory(nodeDirectory, clusterId);
  }

  /** Gives {@code clusterId} to a formatted directory, unless that names another cluster. */
  public static void adoptDirectory(Path nodeDirectory, UUID clusterId) throws IOException {
    UUID storedId = findClusterId(nodeDirectory);
    if (storedId != null
        && !storedId.equals(clusterId)
        && !storedId.equals(RaftNode.NO_CLUSTER_ID)) {
      throw new IllegalArgumentException(
          nodeDirectory
              + " belongs to another cluster: its id is "
              + storedId
              + ", expected "
              + clusterId
              + ". Move it away, and the node starts empty. If you changed only peer-key, put the"
              + " directory's id into cluster.json as cluster_id");
    }
    if (RaftNode.NO_CLUSTER_ID.equals(NodeDirectories.findClusterId(nodeDirectory))) {
      NodeDirectories.assignClusterId(nodeDirectory, clusterId);
    }
  }

  private static UUID truncateHash(byte[] hash) {
    ByteBuffer buffer = ByteBuffer.wrap(hash);
    return new UUID(buffer.getLong(), buffer.getLong());
  }
}
