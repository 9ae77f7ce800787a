package io.crashpoint.targets.microraft;

import io.crashpoint.target.NodeEnvironment;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's executor, transport and clock. The library counts heartbeats in whole seconds, so its
 * clock is scaled: one of its seconds is one heartbeat interval of the scenario.
 */
final class SimulatedRuntime extends Clock implements RaftNodeExecutor, Transport {
  private final NodeEnvironment environment;
  private final ClaimReporter reporter;
  private final long secondMillis;

  SimulatedRuntime(NodeEnvironment environment, ClaimReporter reporter) {
    this.environment = environment;
    this.reporter = reporter;
    secondMillis = environment.getSettings().heartbeatIntervalMillis();
  }

  @Override
  public void execute(Runnable task) {
    environment.getProtocolExecutor().execute(() -> runTask(task));
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    environment
        .getProtocolExecutor()
        .schedule(() -> runTask(task), unit.toMillis(delay) * secondMillis / 1000);
  }

  private void runTask(Runnable task) {
    task.run();
    reporter.reportChanges();
  }

  /**
   * The library passes a null receiver when it acknowledges an install and knows no leader. That
   * throws, as in any transport, and the library decides what follows.
   */
  @Override
  public void send(RaftEndpoint receiver, RaftMessage message) {
    Objects.requireNonNull(receiver, "receiver");
    reporter.reportChanges();
    environment.sendMessage(
        Endpoint.toNodeId(receiver), message, TraceConversions.convertMessage(message));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(environment.getTimeMillis() * 1000 / secondMillis);
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("the simulated clock has no zone " + zone);
  }
}
