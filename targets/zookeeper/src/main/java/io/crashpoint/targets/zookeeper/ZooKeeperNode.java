package io.crashpoint.targets.zookeeper;

import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.admin.ZooKeeperAdmin;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;

/**
 * One server, with a local client. The client submits the commands, and passes each one that the
 * server serves to the state machine.
 */
final class ZooKeeperNode extends QuorumPeerMain implements TargetNode {
  private interface Task {
    void run() throws Exception;
  }

  private static final int SESSION_ELECTION_TIMEOUTS = 10;

  private final NodeEnvironment environment;
  private final Semaphore changes = new Semaphore(0);
  private final List<String> appliedNames = new ArrayList<>();
  private volatile @Nullable ZooKeeperServer server;
  private volatile @Nullable ZooKeeperAdmin client;

  ZooKeeperNode(NodeEnvironment environment) {
    this.environment = environment;
  }

  void startServer() {
    startThread(
        "main",
        () -> {
          initializeAndRun(new String[] {ZooKeeperTarget.CONFIG_FILE});
          throw new IllegalStateException("the QuorumPeer thread ended");
        });
    startThread("local-client", this::runSessions);
  }

  private void startThread(String name, Task task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (Exception exception) {
            environment.getObserver().reportFailure(exception);
          }
        };
    new Thread(body, name).start();
  }

  @Override
  protected QuorumPeer getQuorumPeer() throws SaslException {
    return new ObservedPeer(
        environment,
        newServer -> {
          server = newServer;
          changes.release();
        });
  }

  /** A session lasts only while the server serves, or its retries would name every stall. */
  private void runSessions() throws IOException, InterruptedException {
    while (true) {
      ZooKeeperServer current = server;
      if (current == null) {
        changes.acquire();
      } else if (current.isRunning()) {
        runSession(current);
      } else {
        Thread.sleep(environment.getSettings().electionTimeoutMillis() / 100 + 1);
      }
    }
  }

  private void runSession(ZooKeeperServer current) throws IOException, InterruptedException {
    ZooKeeperAdmin session =
        new ZooKeeperAdmin(
            "127.0.0.1:" + ZooKeeperTarget.CLIENT_PORT,
            SESSION_ELECTION_TIMEOUTS * (int) environment.getSettings().electionTimeoutMillis(),
            event -> changes.release());
    client = session;
    try {
      while (current.equals(server)) {
        applyServedCommands(session);
        changes.acquire();
        changes.drainPermits();
      }
    } catch (KeeperException exception) {
      environment.writeLog("the local session ends: " + exception + "\n");
      Thread.sleep(environment.getSettings().heartbeatIntervalMillis() / 10 + 1);
    }
    client = null;
    startThread("close-session", session::close);
  }

  /** If the server has withdrawn a command, the state machine follows it from the start. */
  private void applyServedCommands(ZooKeeperAdmin session)
      throws KeeperException, InterruptedException {
    KeyValueStateMachine stateMachine = environment.getStateMachine();
    List<String> names = Znodes.listCommandNames(session.getChildren("/", /* watch= */ true));
    if (!names.subList(0, Math.min(names.size(), appliedNames.size())).equals(appliedNames)) {
      stateMachine.beginRestore(0).finishRestore();
      appliedNames.clear();
    }
    for (String name : names.subList(appliedNames.size(), names.size())) {
      Stat stat = new Stat();
      byte[] command = session.getData("/" + name, /* watch= */ false, stat);
      stateMachine.applyCommand(stat.getCzxid(), command);
      appliedNames.add(name);
    }
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    ZooKeeperAdmin session = client;
    if (session == null) {
      callback.onFailure();
      return;
    }
    session.create(
        Znodes.formatCommandPath(command),
        command,
        ZooDefs.Ids.OPEN_ACL_UNSAFE,
        CreateMode.PERSISTENT_SEQUENTIAL,
        (resultCode, path, context, name, stat) -> {
          if (resultCode == KeeperException.Code.OK.intValue()) {
            callback.onSuccess(stat.getCzxid());
          } else {
            callback.onFailure();
          }
        },
        null);
  }

  /** The version keeps a repeated request from making a second change. */
  @Override
  public void changeVoters(long voters) {
    ZooKeeperAdmin session = client;
    if (session != null) {
      session.reconfigure(
          /* joiningServers= */ null,
          /* leavingServers= */ null,
          ZooKeeperTarget.formatServers(voters, "participant"),
          quorumPeer.getQuorumVerifier().getVersion(),
          (resultCode, path, context, data, stat) -> {},
          null);
    }
  }

  /** Makes the call that the log's thread makes after {@code snapCount} transactions. */
  @Override
  public void requestSnapshot() {
    ZooKeeperServer current = server;
    if (current != null && current.isRunning()) {
      startThread(
          "snapshot",
          () -> {
            current.takeSnapshot();
            environment.getStateMachine().captureSnapshot();
          });
    }
  }
}
