package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.sandbox.tcp.TcpHost;
import io.crashpoint.simulator.deployment.Deployment;
import io.crashpoint.simulator.network.TcpTransport;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.IncarnationHost;
import io.crashpoint.simulator.node.ProcessView;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Event;

/**
 * A process without a replica, on a machine of its own. It has its own disk, threads, connections
 * and static fields, and no fault of a node ends it. No model judges it, so its failure is an error
 * of the run.
 */
public final class ClientProcess implements IncarnationHost {
  private final Recorder recorder;
  private final int id;
  private final Incarnation incarnation;
  private final TcpHost tcpHost;
  private final Target target;
  private final ProcessView environment;
  private final EventQueue queue;

  private final int traceId;

  private long sequence;

  ClientProcess(RunContext context, Recorder recorder, TcpTransport tcp, int id) {
    this.recorder = recorder;
    this.id = id;
    queue = context.queue();
    traceId = tcp.getTraceId(id);
    // Servers are upgraded before their clients, so a client keeps the build that the nodes start
    // on.
    RunContext ownContext = new Deployment(context).getContext();
    target = ownContext.target().getTarget();
    incarnation = new Incarnation(ownContext, this, id, 1, DiskImage.EMPTY);
    environment = new ProcessView(ownContext, incarnation);
    tcpHost =
        tcp.addHost(
            (receiver, bytes) -> incarnation.recordEvent(tcp.createWriteEvent(receiver, bytes)));
  }

  public Incarnation getIncarnation() {
    return incarnation;
  }

  /** Returns the adapter over the build that this process runs. */
  public Target getTarget() {
    return target;
  }

  public ProcessView getEnvironment() {
    return environment;
  }

  /** Records an event of an operation in {@code trace}. Other events reach only the digest. */
  public void recordClientEvent(GroupTrace trace, Event event) {
    recorder.recordEvent(new GroupTrace[] {trace}, traceId, 1, sequence++, event);
  }

  @Override
  public void writeLog(String text) {
    recorder.getListener().onLog(queue.getNowMicros(), traceId, text);
  }

  @Override
  public TcpHost getTcpHost() {
    return tcpHost;
  }

  @Override
  public void recordProcessEvent(Event event) {
    recorder.recordEvent(new GroupTrace[0], id, 1, sequence++, event);
  }

  @Override
  public void handleFailure(Event.FailureKind kind, FailureCause cause) {
    incarnation.endProcess();
    recorder.reportError(new IllegalStateException("a client process failed: " + cause.reason()));
  }

  void releaseResources() {
    incarnation.endProcess();
    incarnation.releaseResources();
  }
}
