# Some runs on third-party targets have no practical bound

- State: open
- Found by: [a benchmark](../second-upstream-score.md)
- Test: none, because it would take minutes and depend on the speed of the machine

## Symptom

Five runs on Ratis 2.4.1 to 3.2.0 outlasted the time limit, and became errors. One on jgroups-raft 1.0.10 was inconclusive.

## Cause

The work budget counts no computation or copying within a task. Under `settle_under_load`, the healthy nodes also keep refilling it.
Most of the six runs were not investigated.

## Fix

None, and no attempt. A limit on real time would make a verdict depend on the machine, so the budget has to count more kinds of work.
