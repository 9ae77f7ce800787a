# Some runs on third-party targets have no practical bound

- State: open
- Found by: [a benchmark](../second-upstream-score.md)
- Test: `known-bugs/computation-escapes-work-budget/repro`

## Symptom

Five runs on Ratis 2.4.1 to 3.2.0 outlasted the time limit, and became errors. One on jgroups-raft 1.0.10 was inconclusive.

## Cause

The work budget counts no computation or copying within a task. Under `settle_under_load`, the healthy nodes also keep refilling it.
Most of the six runs were not investigated.

## Fix

In part: a run that still makes storage calls [is no longer an error](slow-correct-run-outlasts-time-limit.md) at the time limit.

An endless loop with costly iterations stays an `error`, never a pass. A limit on real time would make a verdict depend on the machine.
Counting the work would need a cost for every method of the JDK, and was not attempted.
