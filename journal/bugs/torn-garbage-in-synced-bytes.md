# The model `torn` put garbage into synced bytes

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `MappedFileTest.garbageSparesTheSyncedBytesOfAStoredPage`, `IoFaultTest.rewriteAfterAFailedSyncExposesNoSyncedByteToGarbage`

## Symptom

Correct libraries got `cannot-restart`: one with a mapped log, and one that rewrote a batch after a failed sync.

## Cause

Both kinds of write are widened to whole pages, and garbage filled the widened range.

## Fix

A change keeps the range that the program wrote apart from the range that is written back, and garbage fills only the first.
For a mapping that range is found by comparison. A page with several unannounced stores gets garbage only in the first, since synced bytes may lie between them.
