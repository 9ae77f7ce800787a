package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.threads.BlockedThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Names the mechanism of a stall, which tells different bugs with one symptom apart. */
public final class StallDiagnosis {
  private final FailureCause stall;
  private final long startMicros;
  private final Set<String> harmlessSites = new HashSet<>();

  /** What waits since {@code startMicros}, or happens after it, counts as lasting. */
  public StallDiagnosis(FailureCause stall, long startMicros) {
    this.stall = stall;
    this.startMicros = startMicros;
  }

  /** For a stall of replication: no exception is its cause that {@code follower} has outlived. */
  public void ignoreOutlivedExceptions(Incarnation follower) {
    follower.getExceptions().streamOutlivedSites().forEach(harmlessSites::add);
  }

  /**
   * Returns the stall of {@code node} with the evidence that is closest to its origin.
   *
   * @param protocolMechanism what the messages show, or ""; it counts if the threads show nothing
   * @throws IllegalStateException if a class that does not link may have caused the stall
   */
  public FailureCause explainStall(
      Incarnation node, List<Incarnation> peers, String protocolMechanism) {
    node.getExceptions().requireLinkedClasses(startMicros);
    peers.forEach(peer -> peer.getExceptions().requireLinkedClasses(startMicros));
    return findThreadProblem(node, "")
        .or(() -> findRepeated(node, RecentExceptions::isIoError, ""))
        .or(
            () ->
                node.getExceptions()
                    .findFatal(harmlessSites)
                    .map(cause -> stall.addMechanism("it threw ", cause)))
        .or(
            () ->
                findWait(
                        node,
                        threads ->
                            threads.listFutureWaiters(
                                node.getExceptions().getProgressMicros(), startMicros))
                    .map(cause -> stall.addMechanism("a future never completes: ", cause)))
        .or(
            () ->
                peers.stream()
                    .flatMap(peer -> findThreadProblem(peer, "on a peer, ").stream())
                    .findFirst())
        .orElseGet(
            () ->
                protocolMechanism.isEmpty()
                    ? stall
                    : stall.addMechanism(
                        "", new FailureCause(protocolMechanism, protocolMechanism)));
  }

  private Optional<FailureCause> findThreadProblem(Incarnation node, String prefix) {
    return findWait(node, threads -> threads.listLockWaiters(startMicros))
        .map(cause -> stall.addMechanism(prefix + "a lock is never released: ", cause))
        .or(
            () ->
                node.getExceptions()
                    .findUncaught()
                    .map(cause -> stall.addMechanism(prefix + "a thread ended with ", cause)))
        .or(() -> findRepeated(node, RecentExceptions::isUnchecked, prefix));
  }

  private Optional<FailureCause> findRepeated(
      Incarnation node, Predicate<Throwable> filter, String prefix) {
    return node.getExceptions()
        .findMostFrequent(startMicros, filter, harmlessSites)
        .map(cause -> stall.addMechanism(prefix + "it still throws ", cause));
  }

  private static Optional<FailureCause> findWait(
      Incarnation node, Function<ThreadScheduler, List<BlockedThread>> listWaiters) {
    ThreadScheduler threads = node.getScheduler().getThreads();
    List<BlockedThread> waiters = threads == null ? List.of() : listWaiters.apply(threads);
    List<StackTraceElement> frames = waiters.isEmpty() ? List.of() : waiters.get(0).frames();
    return frames.stream()
        .findFirst()
        .map(
            frame ->
                new FailureCause(
                    FailureClassifier.formatStacks(waiters),
                    "wait in " + FailureCause.formatMethod(frame),
                    frames,
                    ""));
  }
}
