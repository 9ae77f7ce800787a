# A few Ratis runs take over ten minutes, so a large night has errors and a late verdict

- State: open
- Found by: a benchmark
- Test: `RunningTaskTest.progressDoesNotRestartRunTimeoutBecauseOfOpenBug` shows only how such a run becomes an error

## Symptom

A [night of 20 minutes on 496 workers](../fleet-on-machines.md#a-night-on-ratis) had no verdict 387 s after its limit, where it was ended. The goal is 120 s.
After 280 s, 21 search tasks were still open. Among 554,817 runs, 14 attempts had exceeded the run timeout of 600 s. One slow run was already an error.

## Cause

Not established. All 21 runs had `use_grpc: true`, and 20 were full-size. Of 18 stacks, 13 were in `ProgressSteps.runOperations` and five in the final progress check.
Several were in Ratis's scan of its log segments, which suggests endless elections, since each term starts a segment.

Timeouts in virtual time grow with a run's operations: one small run with 8,200 of them waits 1,723 s. Attribution then repeats the run.
Such a run keeps making storage calls, so [the time limit waits for it](time-limit-waits-for-busy-workload.md), for up to three attempts.

## Fix

None yet. [One cause](own-writes-prolong-a-progress-wait.md) is fixed, after which 36 workers had their verdict in 80 s.
The timeouts were raised three times after false alarms, so shortening them is no fix. Counting the work of endless elections as a livelock might be.
