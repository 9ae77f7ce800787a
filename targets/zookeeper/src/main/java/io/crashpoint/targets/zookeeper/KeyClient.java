package io.crashpoint.targets.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.TargetClient;
import java.io.IOException;
import java.util.Objects;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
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

  @Override
  public @Nullable String readKey(String key) throws KeeperException, InterruptedException {
    return readKey(key, new Stat());
  }

  /** ZooKeeper promises a linearizable read only after a write, since a sync needs no quorum. */
  private @Nullable String readKey(String key, Stat stat)
      throws KeeperException, InterruptedException {
    session.setData("/", new byte[0], ANY_VERSION);
    try {
      return new String(session.getData("/key-" + key, /* watch= */ false, stat), UTF_8);
    } catch (KeeperException.NoNodeException absent) {
      return null;
    }
  }

  @Override
  public void writeKey(String key, String value) throws KeeperException, InterruptedException {
    try {
      createKey(key, value);
    } catch (KeeperException.NodeExistsException exists) {
      session.setData("/key-" + key, value.getBytes(UTF_8), ANY_VERSION);
    }
  }

  /** A concurrent write fails this call. No key is deleted, so a version is never reused. */
  @Override
  public @Nullable String compareAndExchange(String key, @Nullable String expected, String value)
      throws KeeperException, InterruptedException {
    Stat stat = new Stat();
    String found = readKey(key, stat);
    if (found == null && expected == null) {
      createKey(key, value);
    } else if (Objects.equals(found, expected)) {
      session.setData("/key-" + key, value.getBytes(UTF_8), stat.getVersion());
    }
    return found;
  }

  private void createKey(String key, String value) throws KeeperException, InterruptedException {
    session.create(
        "/key-" + key, value.getBytes(UTF_8), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  @Override
  public void close() throws InterruptedException {
    session.close();
  }
}
