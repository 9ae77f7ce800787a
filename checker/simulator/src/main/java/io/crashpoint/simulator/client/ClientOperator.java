package io.crashpoint.simulator.client;

import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes an operator's requests through a client process, where the server is opaque. */
public final class ClientOperator {
  private final RunContext context;
  private final ClientProcesses processes;
  private long requestedVoters;
  private long nextRepeatMicros;

  ClientOperator(RunContext context, ClientProcesses processes) {
    this.context = context;
    this.processes = processes;
  }

  /** Returns the voters of the last request for a change, or 0 if there was none. */
  public long getRequestedVoters() {
    return requestedVoters;
  }

  /**
   * Asks {@code node} for the voters of the last request. {@code completion} receives whether they
   * are in force. A new request goes through {@link #createProxy}.
   */
  public void sendVoterRequest(ClusterNode node, Consumer<Boolean> completion) {
    long voters = requestedVoters;
    processes.submitOperatorCall(
        node,
        client -> {
          client.changeVoters(voters);
          return null;
        },
        reply -> {
          if (reply.failure() == null) {
            processes.recordEvent(
                0, new Event.VoterChangeAcknowledged(new Configuration(voters, 0, 0)));
          }
          completion.accept(reply.failure() == null);
        });
  }

  /**
   * Asks {@code nodes} for a snapshot, and removes those that accept or crash meanwhile. The server
   * may reply before it has saved, so the whole {@code saveMicros} pass.
   *
   * @return why a node remains, or null
   */
  public @Nullable String takeSnapshots(List<ClusterNode> nodes, long saveMicros) {
    List<ClusterNode> running = nodes.stream().filter(ClusterNode::isRunning).toList();
    List<Integer> incarnations = running.stream().map(ClusterNode::getIncarnationNumber).toList();
    running.forEach(node -> requestSnapshot(node, () -> nodes.remove(node)));
    context.queue().advanceTime(saveMicros);
    for (int index = 0; index < running.size(); index++) {
      ClusterNode node = running.get(index);
      if (!node.isRunning() || node.getIncarnationNumber() != incarnations.get(index)) {
        nodes.remove(node);
      }
    }
    return nodes.isEmpty()
        ? null
        : NodeSet.formatNode(nodes.get(0).getId()) + " accepted no TargetClient.requestSnapshot";
  }

  private void requestSnapshot(ClusterNode node, Runnable successAction) {
    processes.submitOperatorCall(
        node,
        client -> {
          client.requestSnapshot();
          return null;
        },
        reply -> {
          if (reply.failure() == null) {
            successAction.run();
          }
        });
  }

  /** Returns what steps call in place of the library on {@code node}. */
  public TargetNode createProxy(ClusterNode node) {
    return new TargetNode() {
      @Override
      public void proposeCommand(byte[] command, OperationCallback callback) {
        callback.onFailure();
      }

      /** Steps repeat the request each heartbeat interval, while the call may still block. */
      @Override
      public void changeVoters(long voters) {
        long nowMicros = context.queue().getNowMicros();
        if (voters != requestedVoters || nowMicros >= nextRepeatMicros) {
          nextRepeatMicros = nowMicros + context.getElectionTimeouts(1);
          requestedVoters = voters;
          sendVoterRequest(node, changed -> nextRepeatMicros = 0);
        }
      }

      @Override
      public void requestSnapshot() {
        ClientOperator.this.requestSnapshot(node, () -> {});
      }

      @Override
      public void transferLeadership(int successor) {
        processes.submitOperatorCall(
            node,
            client -> {
              client.transferLeadership(successor);
              return null;
            },
            reply -> {});
      }
    };
  }
}
