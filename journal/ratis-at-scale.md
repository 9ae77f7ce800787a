# Ratis at scale

## The problem

`check --target ratis --runs 100` cost 620 CPU seconds, all stalls of a library were one finding, and one run in about 500 was
inconclusive. All figures are single runs on JDK 25, on a machine with about two runnable threads a core.

## Where the time went

I expected the scheduler's hooks. They were under 15% of a run. The time went elsewhere:

| Cost | Change | Before | After |
|---|---|---|---|
| Shrinking had a budget in events, and a threaded event costs about 25 times more | Charge 25 for each | About 30 s a finding | About 15 s, with its ranking and its fresh JVM |
| A leader repeats a rejected append at once, for the whole liveness bound | `RetryThrottle` | 2.7 s a run on 3.1.1 and 3.2.2; up to 54 s | 0.64 s on 3.1.1, with the next row |
| Before 3.2, `AtomicFileOutputStream` writes byte by byte, and the adapter used it for snapshots | The adapter writes its own file | 2,000,000 events in a passing run | |
| Each timed wait left a timer in the event queue | A thread reuses a timer that fires early enough | The queue took 13% of a full-size run | Under 1% of a run with 500 writes; not profiled at full size |
| The optimizing compiler | None | The first 1,000 runs of a JVM cost 0.5 s each, later ones 0.2 to 0.3 s | |

Ending a stalled wait early would have been cheaper than the throttle, but a library may heal on a long timer. The throttle keeps
the bound and only adds a delay that a network may have. Its first version reset at any storage call, so an endless failing
transfer escaped it, and one run on 2.4.1 took over five minutes.

Four simulation threads in one JVM contend for the logger's lock: 4 of 11 sampled stacks were at it. That is not fixed.

## Telling stalls apart

A library with threads catches its exceptions, so RATIS-1838, RATIS-2084 and R10 had one id, and the shortest run hid the rest.
The sandbox already sees the start of every handler, so a stall now names what the node still throws, or a lock that is never released.

- The newest exception of any type was noise: interrupts of timers, `EOFException` at the end of each segment, and an
  `IllegalArgumentException` that every start catches. Unchecked exceptions go first, and a finished start clears the list.
- Every failed check of Ratis had the site `Preconditions.assertTrue`. Its caller counts now.
- On 2.4.1 the adapter called a missing method, Ratis caught the error and closed, and 60% of the runs were false alarms. A linkage
  error of the adapter now ends the run as an error.

## Slow first executions

RATIS-2172 needs a start that outlasts the election timeout between two lines, on every node; a preemption lasted at most a quarter
of it. Class loading does this in production, so under `starve` the first execution of one method in 48 is slow on all nodes. A script
that only waits then showed the bug in 2 of 100 seeds, and the same policy exposed R20 in the current release.

## Checker errors

| Run | Cause | Fix |
|---|---|---|
| A probe was not confirmed | It is judged by entries that were saved later in its run, and the node restarted after 20 ms | Retries with longer downtimes |
| The same | The follow-up steps wait for the node and write nothing | Retries under the original steps |
| The same | The second crash waited for a write that the recovered node never made | It may precede a read |
| Out of direct memory | Ratis maps each snapshot and never unmaps it, and the disk kept every mapping | Read-only mappings of a deleted file are released |
| A false `resource-leak` of one file a snapshot | The same mappings kept deleted files | The same |
| Out of heap in attribution | My own tracking of renamed directories kept the old paths, which grew quadratically | They are removed. I first blamed the checkpoints' file tables, and bounded those for nothing |

I stopped the campaign at 12,700 runs to repeat it with these fixes, and lost ten minutes: a new JVM is slow, and attaching a native
profiler froze it. The resumed campaign ran on one worker with four threads, at 0.5 s a run against 0.2 s on warm one-thread workers,
and was stopped at 15,840 runs. One batch, from run 15,561, had not ended after several minutes; it was not examined.

The next campaign showed two kinds of run that could have been that batch, a 2 GB snapshot and a long fault cycle:
[work-budget.md](work-budget.md). Its one inconclusive run was R19: the probe was judged by an entry that the original run saved later,
and that the cluster with the crash never saved. Such a probe is now deferred to another run.

## The cost of findings

| Change | Before | After |
|---|---|---|
| The control for "does this window need the I/O error?" used a kill, which tears no write, so R8 got an id for each file that had failed | About 20 of 125 ids | None of 110 |
| A trial that never reaches its last fault is not repeated without it; library settings are reset together | 98 s to shrink 12 findings | 81 s |
| The test for a race has a budget in work | 33 s | 5 s |
| The ranking attributes only runs with the finding's symptom, and skips costly ones | 92 s | 58 s |

Resetting the library settings together was reverted with an earlier reduction of the snapshots: one of the two left a second preemption
in the shrunk run of the shared checksum. A fresh JVM for each finding still costs about 10 s. One JVM for all would not show a dependence on first use.

The remaining duplicates are mostly single runs in which an unrelated I/O error preceded a race. A replay without the error shifts the
schedule, so the control cannot clear it, and merging them unseen could hide a real mishandled error.

## Version pairs

| Bug | Can it occur? |
|---|---|
| RATIS-2806 | No. It needs a listener and a change in ADD mode; the model has voters only |
| RATIS-1765 | No. On 2.4.0 and 2.4.1 the second chunk of a file already fails, in `createDirectories`, so no checksum is compared. The campaign on 2.4.1 reports that stall |
| RATIS-2274 | Yes, by a script: A,B,C to A,B,C,D to C,D; add a slow E; cut E off and request D,E. It stalls on 3.1.1, and not with the fix |

Ratis refuses a change in which new voters are half of the group, and the liveness check restarts every node. So RATIS-2274 needs
two changes in a row and a group of two. A liveness check with a minority down would reach it; that is not built.

RATIS-2001 and RATIS-2605 give the same `wrong-apply` finding, and only a build with one fix tells which one the shrunk run shows.
That is why `score` has its control. The builds hold model-written fixes of one to three lines, and are not committed.

## An open case

In `check --target ratis --runs 20000 --seed 2031` at commit fe1a3ca, run 10,169 is inconclusive: a probe's violation did not recur with the same two crashes in the
whole cluster. The result does not keep the probe's violation, which is the first thing to add. Three such campaigns beside the whole test suite then exhausted
the machine's memory while two of them were shrinking on 20 threads each, so none has a report.

## A run of 3.1.0 that did not replay

One of 1,062 runs on Ratis 3.1.0 was an error, because its replay had another digest. Four threads that repeated it gave three digests.
I suspected the new page arena. But in that release `SegmentedRaftLogWorker.close` frees its direct buffer and then flushes it, so the log
gets whatever the allocator has put there. Release 3.3.1 has the opposite order.

Not built: overwriting a freed buffer and leaving it to the collector would make this a finding that replays. It would also delay the
release of all direct memory, which needs a measurement on workers of 4 GiB.
