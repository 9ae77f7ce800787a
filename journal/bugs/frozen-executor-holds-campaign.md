# One frozen executor held a campaign, or spoiled its verdict

- State: fixed
- Found by: an independent model tester
- Test: `StalledTasksTest`

## Symptom

One executor JVM was stopped, while its worker kept sending heartbeats. With `--runs 2000` the campaign stood at 16 runs for 600 s,
and the other worker was idle. With `--time-limit 25s` the good library ended as `error`, and the report blamed a seed.

## Cause

A lease lasted as long as its worker's heartbeats, so only `--run-timeout` ended it. After the time limit, the first overdue
attempt was final, although no second machine had tried the run.

## Fix

A task without progress [is repeated on another worker](../fleet-robustness.md#stalled-tasks). An overdue run is an error only once it has stalled twice.
