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

Each storage call or probe restarts the timeout, locally and on a fleet. A slow run thus delays the verdict, up to the limit on one run.
Each replay of a violation restarts it too; a first version omitted those, so that a slow attribution turned its violation into an error.
The storage calls within one probe or replay do not count. The original case was not repeated.
