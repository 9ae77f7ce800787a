# `fleet runs` printed runs that were never made

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.aStoppedTaskWithScaledRunsCanBeRepeated`

## Symptom

For a task that the time limit had stopped, it printed other seeds, and called the target nondeterministic.

## Cause

It shortened the task's run count, from which the indexes of the enlarged runs are computed.

## Fix

It keeps the run count, and stops after the stored number of runs. It refuses a campaign of another build with that reason.
