# One worker with another `-D` option failed a campaign

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.aWorkerWithOtherSystemPropertiesPassesItsTaskOn`

## Symptom

One of three workers had an unrelated system property. `check` exited with 3, with errors and skipped runs.

## Cause

The worker's refusal was stored as the result of its task.

## Fix

It is a fault of the worker, so others repeat the task. If every worker differs, `check` names the properties after `--contact-timeout`.
