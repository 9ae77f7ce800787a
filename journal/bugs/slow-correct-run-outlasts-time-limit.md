# A slow run of a correct library ends the campaign with an error

- State: fixed
- Found by: a benchmark
- Test: `SearchTaskRunnerTest.aSlowRunReportsItsProgress`, `RunningTaskTest.progressRestartsReportedTimeButNotRunTimeout`

## Symptom

With `legal/files-verified-bitwise`, the seed 32003 and `--time-limit 150s` on one core, a run with snapshots of 4 GiB became an `error`,
and the exit status was 3. It was seen once, at commit d1bc3433.

## Cause

That variant takes one loop iteration for each bit of a file. The [work budget](computation-escapes-work-budget.md) does not count
computation, and a campaign waits only about a minute after its time limit.

## Fix

That timeout restarts while the run, its probes or its replays advance, locally and on a fleet. A first version omitted the replays, so that a slow
attribution turned its violation into an error. Such a run may go on until [the deadline](../verdict-deadline.md). The original case was not repeated.
