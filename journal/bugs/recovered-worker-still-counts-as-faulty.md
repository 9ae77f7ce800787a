# `check` gave up while a recovered worker executed its campaign

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.followsRetryThatOutlastsContactTimeout`, `CampaignViewTest.stallsAfterFaultsUnlessWorkerExecutesTask`

## Symptom

The only worker had one fault, and its next task outlasted `--contact-timeout`. `check` exited with status 3 and the stale fault.

## Cause

Only a stored result cleared the fault.

## Fix

After the timeout, `check` gives up only if no worker holds a task, or at the next fault of any worker. The page shows a retry as running.
Clearing the fault when a task starts would make `check` wait for ever on a task that always fails later.
