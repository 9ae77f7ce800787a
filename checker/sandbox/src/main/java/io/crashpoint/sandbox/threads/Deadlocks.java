package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds cycles of threads in which each waits, without a timeout, for a lock of the next, and locks
 * that an ended thread or a finished task of a pool never released.
 */
final class Deadlocks {
  /** A wait that an interrupt or a release by any thread could end must last this long. */
  private static final long CONFIRMATION_MICROS = 10_000_000;

  /**
   * A lock is abandoned if a thread has waited this long for it, and its owner has ended or is an
   * idle worker.
   */
  private static final long ABANDONED_LOCK_MICROS = 1_000_000;

  private static final int MAX_WAITER_COUNT = 4;
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_CAPTURED_FRAME_COUNT = 64;
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final ThreadScheduler scheduler;
  private final ThreadHost host;
  private final Collection<ScheduledThread> liveThreads;
  private boolean ownerCheckScheduled;

  Deadlocks(ThreadScheduler scheduler, ThreadHost host, Collection<ScheduledThread> liveThreads) {
    this.liveThreads = liveThreads;
    this.scheduler = scheduler;
    this.host = host;
  }

  /** Checks whether the wait that {@code thread} has just started closes a cycle. */
  void checkWait(ScheduledThread thread) {
    if (!findCycle(thread).isEmpty()) {
      long waitCount = thread.waitCount;
      host.scheduleAt(host.getNowMicros(), () -> confirmCycle(thread, waitCount, false));
    }
    scheduleOwnerCheck(thread);
  }

  private void scheduleOwnerCheck(ScheduledThread waiter) {
    if (!ownerCheckScheduled && findLockOwner(waiter) != null) {
      ownerCheckScheduled = true;
      host.scheduleAt(host.getNowMicros() + ABANDONED_LOCK_MICROS, this::checkLockOwners);
    }
  }

  private void checkLockOwners() {
    ownerCheckScheduled = false;
    // Thousands of threads may wait for one owner, whose stack is costly to capture.
    Map<ScheduledThread, Boolean> idleByOwner = new HashMap<>();
    for (ScheduledThread waiter : List.copyOf(liveThreads)) {
      if (!host.isAlive()) {
        return;
      }
      ScheduledThread owner = findLockOwner(waiter);
      if (owner != null
          && waiter.waitStartMicros <= host.getNowMicros() - ABANDONED_LOCK_MICROS
          && scheduler.isIdle()
          && isLockAbandoned(owner, waiter, idleByOwner)) {
        host.reportDeadlock(describeThreads(List.of(waiter, owner)));
      }
      scheduleOwnerCheck(waiter);
    }
  }

  /**
   * Returns whether {@code owner} has ended or is an idle worker; if so, the stacks are captured.
   */
  private boolean isLockAbandoned(
      ScheduledThread owner, ScheduledThread waiter, Map<ScheduledThread, Boolean> idleByOwner) {
    if (owner.isStartedByLibrary && owner.body == null) {
      return !canBeReleasedByAnyThread(waiter) && scheduler.captureStacks(List.of(waiter));
    }
    return (!canBeReleasedByAnyThread(waiter)
            || waiter.waitStartMicros <= host.getNowMicros() - CONFIRMATION_MICROS)
        && idleByOwner.computeIfAbsent(owner, this::isIdleWorker)
        && scheduler.captureStacks(List.of(waiter));
  }

  /** A synchronizer of the library may allow another thread than its owner to release it. */
  private static boolean canBeReleasedByAnyThread(ScheduledThread waiter) {
    return waiter.blocker != null && Sandbox.isTargetClass(waiter.blocker.getClass());
  }

  private boolean isIdleWorker(ScheduledThread owner) {
    // A worker that is preempted in its queue, or waits for a lock there, is not idle.
    return owner.waitKind != null
        && owner.waitKind != WaitKind.DELAY
        && !isWaitingForLock(owner)
        && scheduler.captureStacks(List.of(owner))
        && owner.waitsForTask;
  }

  private static boolean isTaskWait(StackWalker.StackFrame frame) {
    String method = frame.getClassName() + '.' + frame.getMethodName();
    return method.endsWith("concurrent.ThreadPoolExecutor.getTask")
        || method.endsWith("concurrent.ForkJoinPool.awaitWork");
  }

  private void confirmCycle(ScheduledThread thread, long waitCount, boolean hasLasted) {
    List<ScheduledThread> cycle = findCycle(thread);
    if (thread.waitCount != waitCount || cycle.isEmpty()) {
      return;
    }
    if (!scheduler.captureStacks(cycle)
        || !cycle.equals(findCycle(thread))
        || (!hasLasted
            && cycle.stream()
                .anyMatch(
                    member -> member.waitsInterruptibly || canBeReleasedByAnyThread(member)))) {
      host.scheduleAt(
          host.getNowMicros() + CONFIRMATION_MICROS, () -> confirmCycle(thread, waitCount, true));
    } else {
      host.reportDeadlock(describeThreads(cycle));
    }
  }

  /** See {@link ThreadScheduler#listLockWaiters}. */
  List<BlockedThread> listLockWaiters(long sinceMicros) {
    List<ScheduledThread> involved =
        liveThreads.stream()
            .filter(thread -> isWaitingForLock(thread) && thread.waitStartMicros <= sinceMicros)
            .flatMap(
                thread ->
                    Stream.concat(Stream.ofNullable(findLockOwner(thread)), Stream.of(thread)))
            .filter(thread -> thread.waitKind != null)
            .distinct()
            .limit(MAX_WAITER_COUNT)
            .toList();
    return captureThreads(involved);
  }

  /** See {@link ThreadScheduler#listFutureWaiters}. */
  List<BlockedThread> listFutureWaiters(long earliestMicros, long latestMicros) {
    return captureThreads(
        liveThreads.stream()
            .filter(
                thread ->
                    thread.waitKind != null
                        && thread.blocker != null
                        && thread.blocker.getClass().getName().contains("Future"))
            .filter(
                thread ->
                    thread.waitStartMicros >= earliestMicros
                        && thread.waitStartMicros <= latestMicros)
            .sorted(Comparator.comparingLong(thread -> thread.waitStartMicros))
            .limit(MAX_WAITER_COUNT)
            .toList());
  }

  /** See {@link BlockedThread#captureWaitingThreads}. */
  List<BlockedThread> listWaitingThreads() {
    List<ScheduledThread> waiting =
        liveThreads.stream()
            .filter(thread -> thread.waitKind != null && thread.stack != null)
            .toList();
    return host.isAlive() && scheduler.captureStacks(waiting)
        ? waiting.stream()
            .map(thread -> new BlockedThread(thread.getName(), thread.capturedFrames))
            .toList()
        : List.of();
  }

  private List<BlockedThread> captureThreads(List<ScheduledThread> threads) {
    return threads.isEmpty() || !scheduler.captureStacks(threads)
        ? List.of()
        : describeThreads(threads);
  }

  /** A latch or a semaphore is an {@link OwnedLock} too, and an idle thread may wait for one. */
  private static boolean isWaitingForLock(ScheduledThread thread) {
    return findLockOwner(thread) != null
        || (thread.waitKind != null
            && thread.blocker != null
            && thread.blocker.getClass().getName().contains("ReadWriteLock$"));
  }

  private static List<BlockedThread> describeThreads(List<ScheduledThread> threads) {
    return threads.stream()
        .map(
            thread ->
                new BlockedThread(
                    thread.getName(),
                    thread.capturedFrames.stream().limit(MAX_FRAME_COUNT).toList()))
        .toList();
  }

  private static List<ScheduledThread> findCycle(ScheduledThread first) {
    ScheduledThread next = findLockOwner(first);
    if (next == null) {
      return List.of();
    }
    List<ScheduledThread> path = new ArrayList<>(List.of(first));
    for (; next != null && !path.contains(next); next = findLockOwner(next)) {
      path.add(next);
    }
    return first.equals(next) ? path : List.of();
  }

  private static @Nullable ScheduledThread findLockOwner(ScheduledThread thread) {
    return thread.waitKind != null && !thread.hasTimeout && thread.blocker instanceof OwnedLock lock
        ? lock.getOwningThread()
        : null;
  }

  /** Stores what the stack of the running {@code thread} shows. */
  static void captureStack(ScheduledThread thread) {
    thread.waitsInterruptibly =
        STACK_WALKER.walk(
            frames -> frames.anyMatch(frame -> frame.getMethodName().endsWith("Interruptibly")));
    thread.waitsForTask = STACK_WALKER.walk(frames -> frames.anyMatch(Deadlocks::isTaskWait));
    thread.capturedFrames =
        STACK_WALKER.walk(
            frames ->
                frames
                    .filter(Sandbox::isTargetFrame)
                    .limit(MAX_CAPTURED_FRAME_COUNT)
                    .map(StackWalker.StackFrame::toStackTraceElement)
                    .toList());
  }
}
