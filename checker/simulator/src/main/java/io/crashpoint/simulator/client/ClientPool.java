package io.crashpoint.simulator.client;

import io.crashpoint.simulator.cluster.ClientProcess;
import io.crashpoint.simulator.node.ProcessView;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Target;
import io.crashpoint.target.TaskExecutor;
import io.crashpoint.target.client.RefusedException;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one process for one node, each with a thread of its own. A call blocks its thread
 * for as long as the library likes, so concurrent calls open further clients.
 */
final class ClientPool {
  private static final int MAX_RECENT_CALL_COUNT = 16;

  /** An older call may never return, and no longer counts in the limit. */
  private static final int RECENT_ELECTION_TIMEOUTS = 4;

  /** A call of the client library. */
  interface ClientCall {
    @Nullable String callClient(TargetClient client) throws Exception;
  }

  /**
   * What a call returned or threw.
   *
   * @param sent false if the call cannot have had an effect
   * @param leader see {@link TargetClient#getLeader}
   */
  record Reply(@Nullable String value, @Nullable Exception failure, boolean sent, int leader) {}

  private static final class Session {
    final TaskExecutor executor;
    @Nullable TargetClient client;
    long startMicros;

    Session(TaskExecutor executor) {
      this.executor = executor;
    }
  }

  private final RunContext context;
  private final Target target;
  private final ProcessView environment;
  private final int node;
  private final Deque<Session> idleSessions = new ArrayDeque<>();

  /** In the order of their starts. */
  private final Deque<Session> recentSessions = new ArrayDeque<>();

  ClientPool(RunContext context, ClientProcess process, int node) {
    this.context = context;
    this.node = node;
    target = process.getTarget();
    environment = process.getEnvironment();
  }

  boolean hasCapacity() {
    long oldestMicros =
        context.queue().getNowMicros() - context.getElectionTimeouts(RECENT_ELECTION_TIMEOUTS);
    recentSessions.removeIf(session -> session.startMicros < oldestMicros);
    return recentSessions.size() < MAX_RECENT_CALL_COUNT;
  }

  /** Starts {@code call}. {@code completion} runs outside the process, at the time of the reply. */
  void submitCall(ClientCall call, Consumer<Reply> completion) {
    Session session =
        idleSessions.isEmpty()
            ? new Session(environment.createBackgroundExecutor("client"))
            : idleSessions.pop();
    session.startMicros = context.queue().getNowMicros();
    recentSessions.add(session);
    session.executor.execute(
        () -> {
          Reply reply = makeCall(session, call);
          context.queue().scheduleAfter(0, () -> completion.accept(reply));
          if (reply.failure() != null) {
            closeIfUnusable(session);
          }
          recentSessions.remove(session);
          idleSessions.push(session);
        });
  }

  private Reply makeCall(Session session, ClientCall call) {
    try {
      if (session.client == null) {
        session.client = target.openClient(environment, node);
      }
      TargetClient client = session.client;
      return new Reply(call.callClient(client), null, true, client.getLeader());
    } catch (Exception exception) {
      environment.reportIfRunError(exception);
      boolean sent = session.client != null && !(exception instanceof RefusedException);
      return new Reply(null, exception, sent, NodeSet.NO_NODE);
    }
  }

  private void closeIfUnusable(Session session) {
    TargetClient client = session.client;
    if (client != null && !client.isReusable()) {
      session.client = null;
      try {
        client.close();
      } catch (Exception exception) {
        environment.writeLog("TargetClient.close threw " + exception + "\n");
      }
    }
  }
}
