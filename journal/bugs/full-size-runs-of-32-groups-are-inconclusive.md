# With 32 groups, full-size runs reach the event limit

- State: fixed
- Found by: an independent model tester
- Test: `IdleTimeoutTest`, `WorkBudgetTest.heartbeatsDoNotReachTheEventLimit`

## Symptom

Two of twelve full-size runs of the good library were inconclusive: "the run reached its limit of 9340602 events".

## Cause

The limit ends a run that progresses without end. It counted the heartbeats of every idle group, 11,400 events in each virtual second, during [waits that nothing ended](several-groups-reach-the-event-limit.md).

## Fix

With those waits bounded, the reported run passes after 2.8 million events. Timers, heartbeats and their responses also no longer count towards the limit; the work budget still bounds them. The message names the limit also if the halt left a group's trace undecided.
