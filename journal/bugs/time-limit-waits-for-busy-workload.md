# `--time-limit` does not end a run that is busy in a workload's code

- State: fixed
- Found by: an independent model tester
- Test: `VerdictDeadlineIT.aRunThatOutlastsTheDeadlineIsAnErrorWithItsSeed`, `TaskDeadlineTest`

## Symptom

A run with 70,003 service clients went on for minutes after the campaign's limit.

## Cause

After the limit, a run is given up only if it makes no storage call for a minute. This run made them all the time.

## Fix

The number of clients is now bounded, which ends that case. Any run is [given up as an `error`](../verdict-deadline.md) a minute after the limit.
Dropping the run could hide a livelock.
