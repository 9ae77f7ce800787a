# A loss of what a restore tool wrote is not traced to its missing sync

- State: fixed
- Found by: `CauseIT.aBugHasOneCauseWhateverFaultsPrecedeIt`, with the schedules of commit 081b1dfa
- Test: `CauseIT.tracesAnUnsyncedWriteOfTheRestoreTool`

## Symptom

`snapshot-published-unsynced` gets a second finding, `cannot-restart: CorruptStorageException in SnapshotFooter.readFooter`, beside `unsynced-write`.
The verdict is right, but that finding names only the symptom.

## Cause

`NodeHistory` begins anew when a node's disk is replaced, and a tool's storage calls are no crash points of the node. So no checkpoint precedes the loss.

## Fix

The power loss after the tool is the first checkpoint of the restored node's history, and the tool's calls are the origins of its unsynced effects.
