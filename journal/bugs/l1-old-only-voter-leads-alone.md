# A file copy of a former only voter leads beside the grown group

- State: fixed
- Found by: an independent model tester
- Test: `RestoreIT.fileCopyOfOnlyVoterDoesNotLeadAndIsExported`, `CopyDetectorTest`

## Symptom

A was copied while it was the only voter, and restored without `--restored` after the group had grown.
Cut off from the others, it answered stale reads and granted a lock a second time.

## Cause

The bytes of a copy equal those of a current disk, and an only voter needs no peer.

## Fix

The server saves the change time (ctime) of a marker file, which no copy preserves. A mismatch starts the node as `RESTORED`.
That result is saved before recovery, and lasts until the node is confirmed. A match confirms nothing.

- Inode and device numbers are not compared. They add nothing to the change time, and some file systems change them at a remount.
- The marker is first written at a start, so the move after `cluster init` makes no node lost.
- One marker for each start was the first plan. `rsync` skips an unchanged file, so it would miss a backup from the same incarnation.
  The node therefore renews the marker each second, and alternates between two so that a crash leaves a valid one.

It costs three small synced writes a second. A `chown -R` of a stopped node, or a move to another file system, makes it lost.
An only voter or a majority then needs one start with `--restored --trust-disk`.
What remains is in [undetected-copy-of-only-voter-leads-alone](undetected-copy-of-only-voter-leads-alone.md).
