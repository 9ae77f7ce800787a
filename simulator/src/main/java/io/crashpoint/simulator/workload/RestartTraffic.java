package io.crashpoint.simulator.workload;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.run.RunContext;

/**
 * Sends a client call and late messages to half of the nodes that have just restarted, which must
 * not serve them before their recovery ends.
 */
public final class RestartTraffic {
  private static final int MAX_MESSAGE_COUNT = 3;

  private final RunContext context;
  private final Network network;
  private final Clients clients;
  private final RandomStream random;

  public RestartTraffic(RunContext context, Network network, Clients clients) {
    this.context = context;
    this.network = network;
    this.clients = clients;
    random = context.createRandom("restarts", 0);
  }

  public void handleRestart(ClusterNode node) {
    if (random.nextBoolean()) {
      long count = random.nextInt(MAX_MESSAGE_COUNT + 1);
      context
          .queue()
          .scheduleAfter(
              random.nextLong(context.getMicros(Setting.DISK_LATENCY)),
              () -> {
                clients.callOnce(node, true);
                network.redeliverPackets(node.getId(), count, Network.Chunks.NONE);
              });
    }
  }
}
