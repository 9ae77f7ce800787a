# A torn state file kept a server from starting

- State: fixed
- Found by: the first campaign on `--target raft-server`, in 28 of 100 runs
- Test: `CopyDetectorTest.tornStateIsNoEvidenceOfACopy`, `CopyDetectorTest.tornPositionContinuesFromTheClock`

## Symptom

Under the disk model `torn`, which the Raft library survives, a power loss left `crashpoint server` unable to start:
`marker-state is damaged`, or `incarnation is damaged`.

## Cause

Both files are overwritten in place, on the assumption that a sector is written whole. `marker-state` is rewritten every second, so
a power loss of a site could hit every node. Neither file holds data: one helps to detect a copied directory, and the other
numbers the trace.

## Fix

A damaged `marker-state` counts as a missing one. Its line now has a checksum, because a mix of two valid lines would have
marked the node as a copy. After a damaged position, the count continues from the clock, with an unknown disk origin.
