package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.triage.shrink.GroupSampler.Group;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a run on any number of threads, for as long as its caller has time. Unlike {@link
 * Shrinker}, it retries edits with other seeds, and its result depends on timing.
 */
public final class RandomShrinker {
  /** It has converged after this many failed trials in a row for each remaining edit. */
  private static final int FAILURES_PER_EDIT = 30;

  private static final int MIN_FAILURE_COUNT = 60;
  private static final int NEW_SEED_PERCENT = 15;

  private record Plan(FailingRun base, double baseSize, Group group, long seed) {}

  private final RandomStream random = new RandomStream(0, "random-shrinker", 0);
  private final GroupSampler sampler = new GroupSampler();

  /** The groups that were tried on {@link #best} with its own seed. */
  private final Set<Set<Long>> triedGroups = new HashSet<>();

  /** The groups that succeeded on a run that another thread has since replaced. */
  private final ArrayDeque<Group> pendingGroups = new ArrayDeque<>();

  private FailingRun best;
  private EditPool pool;
  private int failureCount;

  public RandomShrinker(FailingRun run) {
    best = run;
    pool = run.createPool();
    // The empty group drops the steps and faults that the run never reaches.
    pendingGroups.add(Group.EMPTY);
  }

  public synchronized FailingRun getBest() {
    return best;
  }

  public synchronized boolean hasConverged() {
    return failureCount >= MIN_FAILURE_COUNT + FAILURES_PER_EDIT * pool.streamEdits().count();
  }

  public void runTrial() {
    Plan plan = planTrial();
    recordResult(plan, plan.base().runGroup(plan.group(), plan.seed()));
  }

  private synchronized Plan planTrial() {
    Group pending = pendingGroups.poll();
    Group group = pending == null ? sampler.drawGroup(pool) : pending.moveToPool(pool);
    boolean hasNewSeed =
        (pending == null && random.drawPercent(NEW_SEED_PERCENT))
            || !triedGroups.add(group.getKeys());
    return new Plan(
        best,
        pool.measureSize(),
        group,
        hasNewSeed ? random.nextLong() : pool.trial().scenario().seed());
  }

  private synchronized void recordResult(Plan plan, @Nullable FailingRun result) {
    EditPool resultPool = result == null ? pool : result.createPool();
    boolean succeeded = result != null && resultPool.measureSize() < plan.baseSize();
    sampler.recordResult(plan.group(), succeeded);
    if (result != null && resultPool.measureSize() < pool.measureSize()) {
      best = result;
      pool = resultPool;
      failureCount = 0;
      triedGroups.clear();
    } else if (succeeded) {
      pendingGroups.add(plan.group());
    } else {
      failureCount++;
    }
  }
}
