# A throttled SOFAJRaft download of a large command is reported as a stall

- State: fixed
- Found by: an independent model tester
- Test: `BackupRestoreIT.generatedRunsThrottleNoSofaJRaftSnapshotWithALargeCommand`

## Symptom

One of 581 runs with `faults.restore_percent: 100` ended in `no-progress`, with a future that "never completes" in `LocalSnapshotCopier.join`.
The trace shows that the download was still writing, at offset 1,081,344 of 1.1 MB.

## Cause

The adapter sizes `snapshot_throttle` for `snapshot.bytes`, which was 3 KB. The restore template had written a command of 1.1 MB, which every later snapshot held.

## Fix

The adapter's `getCommandSettings` turns the throttle off for commands above 16 KiB. The restore template writes its large command only
if that needs no setting, so it no longer does on SOFAJRaft. A profile that sets both itself still gets the stall.
