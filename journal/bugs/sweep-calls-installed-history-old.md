# Below claim level LOG, a sweep calls the installed history "old"

- State: fixed
- Found by: an independent model tester
- Test: `ReadBackBelowLogTest.restoredSnapshotIsTheInstalledHistory`

## Symptom

Every row in which B crashed after its state machine had restored the snapshot said `old`.

## Cause

A history was installed if its snapshot exceeded the applied index, which the restore had already raised.

## Fix

The snapshot is compared with the newest that the node has received or restored, as at level `LOG`.
