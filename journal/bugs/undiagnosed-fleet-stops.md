# Three stops of a fleet were never diagnosed

- State: fixed
- Found by: a benchmark
- Test: `ReplicaFaultCheck.losesAndRepeatsNothing` repeats the faults of the first and the third; `StalledTasksTest`

## Symptom

A campaign with `--runs 200000` and a power loss of the whole store stood at 61,800 runs when its script ended it after 150 s.
A load test of an earlier design stopped after 578 s. A campaign on a faulty library waited 150 s for one task after a fault of the store.

## Cause

Unknown; no logs were kept. The code of the second was [replaced](../task-leases.md). The first may only have been slow.
So may the third: one Shrink task [can take minutes](costly-attribution-delays-report.md), and its upload waits 60 s for a silent coordinator.
A campaign that stood at 100 runs for three minutes on an overloaded machine was in its second task. Repeated, that task took 74 s of CPU, and its successors 6 s.
A review of the leases, transfers and run bounds found no wait without an end.

A later test repeated the first fault 29 times with 200 synthetic workers, and results always resumed 5 to 21 s after the last member started.
But progress counts only the tasks before the first gap: once 611 tasks had finished while task 208 was open. That fits the stop at 61,800 runs.

Later bugs stop a fleet too, but none is a proven cause:

| Bug | Fit |
|---|---|
| [A frozen executor](frozen-executor-holds-campaign.md) | It has the symptom of the third |
| [A loop in the allocator](worker-fault-hangs-coordinators.md) | It is a permanent stop after a store fault, but newer than the first stop |
| [A paused commit probe](paused-probe-blocks-all-coordinators.md) | The probe is newer than the first two stops. The bug also needs a paused or unreachable coordinator |
| [Preemption of a finished task](preemption-reopens-finished-task.md) | It fits the first if a worker restarted during the outage, and its task was preempted |
| [A restart after a rewind](restart-after-rewind-blocks-election.md) | It fits the first if a failover came just before the power loss |
| [A Patroni that hangs in its shutdown](restart-to-clone-hangs.md) | It needs a SIGTERM, which a power loss does not send. It stops one member, and not one task |

## Fix

Two ways to stop are closed: an `OutOfMemoryError` ended the dispatcher, and an `UncheckedIOException` left a task held.
Nothing shows that either was the cause. A task without progress now moves to another worker after 20 s, and a hung
coordinator exits with its stack. A campaign's page names its oldest open task with the worker and the age, so another stop can be diagnosed.

The first and the third stop followed a fault of the PostgreSQL store, which is [deleted](../replicated-ledger.md), as is the code of the second.
Every suspect above is fixed or deleted too. That closes the bug by replacement: the causes stay unknown, and cannot be found any more.
