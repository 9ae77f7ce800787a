# A leader took a cycle behind slow commits for a hang, and exited

- State: fixed
- Found by: an independent model tester of operations
- Test: `TransactionQueueTest.queuedTransactionAdvancesWhenEarlierOneEnds`, `ForwardedCyclesTest`

## Symptom

With every sync of three coordinators delayed by 7 s, the leader exited after 76 s with "a cycle of the scheduler has not ended for 60 s".

## Cause

The watchdog counted a cycle's wait for earlier transactions. A follower also sent another cycle after each timeout, while its earlier ones stayed in the leader's queue.
And the leader checked its schema every 5 s, as for a replaced database, which blocked uploads and status requests.

## Fix

A cycle makes progress whenever it advances in that queue. The leader refuses a follower's cycle while an earlier one has not ended, and does not repeat that check.
[Requests still wait](reads-wait-for-slow-commits.md) for a commit of each coordinator.
