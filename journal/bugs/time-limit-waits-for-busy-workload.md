# `--time-limit` does not end a run that is busy in a workload's code

- State: limit
- Found by: an independent model tester
- Test: `SearchTaskRunnerTest.aSlowRunReportsItsProgress`

## Symptom

A run with 70,003 service clients went on for minutes after the campaign's limit.

## Cause

After the limit, a run is given up only if it makes no storage call for a minute. This run made them all the time.

## Fix

The number of clients is now bounded, which ends that case. For a slow run in general, each alternative to waiting is a wrong answer.
An `error` would fail a correct library's night because a slow run began just before the limit. Dropping the run could hide a livelock.
The wait is bounded by the run's counted budgets, and by 30 minutes.
