package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.threads.BlockedThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.simulator.run.RunContext;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Tells the causes of a stall apart by what the library's threads did during it. */
public final class StallDiagnosis {
  /** In election timeouts. A third of the liveness bound, so no fault lies within it. */
  private static final int WINDOW = 100;

  private final RunContext context;
  private final FailureCause stall;

  public StallDiagnosis(RunContext context, FailureCause stall) {
    this.context = context;
    this.stall = stall;
  }

  /** Returns the stall of {@code node} with the most specific evidence that there is. */
  public FailureCause explainStall(Incarnation node, List<Incarnation> peers) {
    return findLockWait(node)
        .or(() -> findException(List.of(node), RecentExceptions::isUnchecked, "it still throws"))
        .or(() -> findException(List.of(node), RecentExceptions::isIoError, "it still throws"))
        .or(
            () ->
                node.getExceptions()
                    .findUncaught()
                    .map(cause -> stall.addExplanation("a thread ended with", cause)))
        .or(() -> findException(peers, RecentExceptions::isUnchecked, "a peer still throws"))
        .orElse(stall);
  }

  private Optional<FailureCause> findException(
      List<Incarnation> nodes, Predicate<Throwable> filter, String relation) {
    return nodes.stream()
        .flatMap(node -> node.getExceptions().findCaught(WINDOW, filter).stream())
        .findFirst()
        .map(cause -> stall.addExplanation(relation, cause));
  }

  private Optional<FailureCause> findLockWait(Incarnation node) {
    ThreadScheduler threads = node.getScheduler().getThreads();
    long sinceMicros = context.queue().getNowMicros() - context.getElectionTimeouts(WINDOW);
    List<BlockedThread> waiters =
        threads == null ? List.of() : threads.listLockWaiters(sinceMicros);
    List<StackTraceElement> frames = waiters.isEmpty() ? List.of() : waiters.get(0).frames();
    return frames.stream()
        .findFirst()
        .map(
            frame ->
                new FailureCause(
                    FailureClassifier.formatStacks(waiters),
                    "wait in " + FailureCause.formatMethod(frame),
                    frames,
                    false))
        .map(cause -> stall.addExplanation("a lock is never released:", cause));
  }
}
