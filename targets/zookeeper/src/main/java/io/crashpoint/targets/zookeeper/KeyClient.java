package io.crashpoint.targets.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.TargetClient;
import java.io.IOException;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** ZooKeeper's client in a process of its own. A key is a znode. */
final class KeyClient implements TargetClient {
  private static final int ANY_VERSION = -1;
  private static final int SESSION_ELECTION_TIMEOUTS = 3;

  private final ZooKeeper session;

  KeyClient(ProcessEnvironment environment, int node) throws IOException {
    session =
        new ZooKeeper(
            ProcessEnvironment.getHostName(node) + ":" + ZooKeeperTarget.CLIENT_PORT,
            SESSION_ELECTION_TIMEOUTS * (int) environment.getSettings().electionTimeoutMillis(),
            event -> {});
  }

  /** ZooKeeper promises a linearizable read only after a write, since a sync needs no quorum. */
  @Override
  public @Nullable String readKey(String key) throws KeeperException, InterruptedException {
    session.setData("/", new byte[0], ANY_VERSION);
    try {
      return new String(session.getData("/key-" + key, /* watch= */ false, null), UTF_8);
    } catch (KeeperException.NoNodeException absent) {
      return null;
    }
  }

  @Override
  public void writeKey(String key, String value) throws KeeperException, InterruptedException {
    byte[] data = value.getBytes(UTF_8);
    try {
      session.create("/key-" + key, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    } catch (KeeperException.NodeExistsException exists) {
      session.setData("/key-" + key, data, ANY_VERSION);
    }
  }

  @Override
  public void close() throws InterruptedException {
    session.close();
  }
}
