package io.crashpoint.simulator.node;

import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.simulator.run.ExpectedReplica.Presence;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the adapter's {@link GroupHost} in one {@link Incarnation}, and checks which replicas it
 * opens.
 */
public final class HostProcess extends ProcessView implements GroupHost.Environment {
  /** What the operator expects of the host, in a run or in a probe. */
  public interface Catalog {
    Presence getPresence(int groupNumber);

    /** Returns the replica of a group that is not absent. */
    Replica openReplica(int groupNumber);

    /** See {@link ExpectedReplica#workloadName}. */
    String getWorkloadName(int groupNumber);

    /** Ends the incarnation, because the host has lost that group or has revived it. */
    void reportViolation(int groupNumber, Event.FailureKind kind, FailureCause cause);
  }

  /** A call into the adapter's host. */
  public interface HostCall {
    void run(GroupHost host) throws IOException;
  }

  private final Catalog catalog;
  private final BitSet openGroups = new BitSet();
  private @Nullable GroupHost host;
  private boolean started;
  private boolean stopping;

  public HostProcess(RunContext context, Incarnation process, Catalog catalog) {
    super(context, process);
    this.catalog = catalog;
  }

  /** Starts the host, and then runs {@code completion} unless the incarnation has ended. */
  public void startHost(Runnable completion) {
    process.submitTask(
        () -> {
          GroupHost startedHost = context.target().getTarget().startHost(this);
          host = startedHost;
          process.setHostRelease(startedHost::releaseResources);
          var unused =
              startedHost
                  .openReplicas()
                  .whenComplete((result, failure) -> finishStart(failure, completion));
        });
  }

  private void finishStart(@Nullable Throwable failure, Runnable completion) {
    // A stop may end the opening early.
    if (stopping) {
      return;
    }
    if (failure != null) {
      process.reportFailure(failure);
    }
    checkOpenGroups();
    if (process.isAlive()) {
      started = true;
      completion.run();
    }
  }

  private void checkOpenGroups() {
    for (int number = 0; number < Groups.MAX_GROUP_COUNT && process.isAlive(); number++) {
      if (catalog.getPresence(number) == Presence.PRESENT && !openGroups.get(number)) {
        String problem = "the host started without a replica that it had created";
        catalog.reportViolation(
            number, Event.FailureKind.GROUP_LOST, new FailureCause(problem, problem));
      }
    }
  }

  @Override
  public NodeEnvironment openReplica(int groupNumber) throws IOException {
    if (process.isAlive() && catalog.getPresence(groupNumber) == Presence.ABSENT) {
      String problem = "the host opened a replica that it had deleted or never created";
      catalog.reportViolation(
          groupNumber, Event.FailureKind.GROUP_RETURNED, new FailureCause(problem, problem));
    }
    if (!process.isAlive()) {
      throw new CrashSignal();
    }
    if (openGroups.get(groupNumber)) {
      throw new IllegalStateException("the host opened a second replica of one group");
    }
    openGroups.set(groupNumber);
    Replica replica = catalog.openReplica(groupNumber);
    routeCalls(replica, groupNumber);
    replica.openHostedWorkload(catalog.getWorkloadName(groupNumber));
    return replica;
  }

  /**
   * Passes the calls of {@code replica} to the library that the host has for {@code groupNumber}.
   */
  public void routeCalls(Replica replica, int groupNumber) {
    replica.setRouter(() -> host == null ? null : host.findReplica(groupNumber));
  }

  /** Records that the host has completed the deletion of its replica of {@code groupNumber}. */
  public void recordDeletion(int groupNumber) {
    openGroups.clear(groupNumber);
  }

  public void stopHost(BiConsumer<Object, @Nullable Throwable> completion) {
    submitCall(
        adapter -> {
          stopping = true;
          var unused = adapter.stopHost().whenComplete(completion);
        });
  }

  public boolean isOpen(int groupNumber) {
    return openGroups.get(groupNumber);
  }

  /** Calls the host on the protocol executor, unless the incarnation ends first. */
  public void submitCall(HostCall call) {
    process.submitTask(() -> call.run(Objects.requireNonNull(host)));
  }

  /** Returns whether the host has opened its replicas, which may still be recovering. */
  public boolean isStarted() {
    return started;
  }

  public Incarnation getIncarnation() {
    return process;
  }

  @Override
  public Path getDataDirectory() {
    return process.getDataDirectory();
  }

  @Override
  public void reportFailure(Throwable cause) {
    process.reportFailure(cause);
  }
}
