# A throttled SOFAJRaft download of a large command is reported as a stall

- State: fixed
- Found by: an independent model tester
- Test: `ThreadedTargetsIT.throttledDownloadThatOutlastsTheTimeoutIsNoStall`

## Symptom

One of 581 runs with `faults.restore_percent: 100` ended in `no-progress`, with a future that "never completes" in `LocalSnapshotCopier.join`.
The trace shows that the download was still writing, at offset 1,081,344 of 1.1 MB.

## Cause

The adapter sizes `snapshot_throttle` for `snapshot.bytes`, which was 3 KB. The restore template had written a command of 1.1 MB, which every later snapshot held.

## Fix

A wait now continues while some disk keeps growing, by at most the size of the largest disk (`DiskGrowth`). A download that restarts never exceeds its
earlier size, and so is still a stall. Under load every disk grows, so there it does not count; counting it hid M12.
A stall is also reported for a throttled download that is held in memory.

The first fix turned the throttle off beside large commands. That only avoided the schedule, and left the false alarm to every other library with a throttle.
