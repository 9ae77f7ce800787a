# The deciding case on jgroups-raft depends on the seed

- State: fixed
- Found by: [a run with 100 seeds](../sweep-timings.md)
- Test: `ThreadedTargetsIT.decidesARunInWhichElectStallsJGroupsRaft`

## Symptom

With 28 of the seeds 1 to 100, a run of `examples/retained-voter.yaml` without a crash stalled, or could not elect A.

## Cause

The stalls are the library's bugs J19 and J25, and are rightly reported. The step `elect` steers by message loss, but among equal logs this
library appoints the first member of its view. Such a run is inconclusive.

## Fix

A sweep tries up to seven other timings, so no profile stays unswept. Fixing the order of the members in the adapter would remove schedules.

A clean restart of the other nodes after the last attempt of `elect` was tried and undone. It decided all five inconclusive runs of 60.
But `{scenario_seed: 6, steps: [{write: 3}, {elect: B}, {write: 3}]}` lost its `no-progress` violation. Three preconditions of the restart
did not restore it: equal applied indexes, no term above the leader's, and a write that every member applies. The reason was not found.

For a library that elects through a coordinator, a scripted `elect` now continues after its last attempt. It gives the named nodes a longer log,
with a write whose other append requests are lost, and steers again. `electsNamedNodeOfJGroupsRaft` tests that.

This too hid the violation of the seed 6, because the failed attempts cause that stall and any election ends it. So the step first waits 20
election timeouts, and continues only if every voter applies a new write. `electionOfNamedNodeHidesNoStall` tests that.

| Script, without crashes | Runs | Inconclusive before | After | Violations before | After |
|---|---|---|---|---|---|
| `write`, `elect: B`, `write` | 200 | 15 | 0 | 4 | 4 |
| The deciding case | 100 | 9 | 2 | 1 | 1 |

In the remaining runs, no voter applied that write: the library had stalled. The step then gave up, and a later partition of the script
caused an election, which ended the stall. So a real violation was reported as an inconclusive run. The step now runs the progress check at that point.

| The three profiles without crashes, 900 runs | Passed | Violations | Inconclusive at `elect` | At `catch_up` |
|---|---|---|---|---|
| Release 0.4.0 | 858 | 36 | 5 | 1 |
| With the progress check | 858 | 41 | 0 | 1 |

Skipping a timing whose `elect` fails was proposed, and not built: it would have hidden those five stalls.
In the last run, B caught up only at the next write. That run did not follow its script, and is rightly no pass.
