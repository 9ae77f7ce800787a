# A sweep skips a second crash that fails only after a short downtime

- State: fixed
- Found by: an independent model tester
- Test: `ProbeEnvironmentTest.sweepRecoversASecondCrashAfterItsOwnDowntime`

## Symptom

A library refuses to start for 5 s after a crash in its recovery, because of a lock file. A sweep restarts a node after 20 ms, but did not select that crash.
Only the audit, which runs one random second crash, could reach it. No release had this bug.

## Cause

To share recoveries between tasks, a recovery alone started at the next full minute. The lock had expired by then, so the recovery ended as an earlier one had.
The comparison with the cluster covers only the first crash, which leaves no lock.

## Fix

The [shared cache](../cost-of-a-run.md#recoveries-of-a-sweep) is removed. A task recovers a new disk after the downtime of the crash that left it.
