# The deciding case on jgroups-raft depends on the seed

- State: open
- Found by: [a run with 100 seeds](../sweep-timings.md)
- Test: `ThreadedTargetsIT.electsNamedNodeOfJGroupsRaft`

## Symptom

With 28 of the seeds 1 to 100, a run of `examples/retained-voter.yaml` without a crash stalled, or could not elect A.

## Cause

The stalls are the library's bugs J19 and J25, and are rightly reported. The step `elect` steers by message loss, but among equal logs this
library appoints the first member of its view. Such a run is inconclusive.

## Fix

None; the test is expected to fail. A sweep also tries up to seven other timings, so no profile stays unswept. The inconclusive run keeps its
verdict, because it did not do what its script says. Fixing the order of the members in the adapter would remove schedules.

A clean restart of the other nodes after the last attempt of `elect` was tried and undone. It decided all five inconclusive runs of 60.
But `{scenario_seed: 6, steps: [{write: 3}, {elect: B}, {write: 3}]}` lost its `no-progress` violation. Three preconditions of the restart
did not restore it: equal applied indexes, no term above the leader's, and a write that every member applies. The reason was not found.
