# A file that grew by a rewrite in place never kept its new bytes with its old size

- State: fixed
- Found by: an independent model tester
- Test: `DiskModelTest.rewriteMayKeepTheOldSize`, `DiskModelTest.keptOperationDoesNotRestoreLostGrowth`, `RecordedStatesTest.linuxModelLeavesTheRecordedState`

## Symptom

A complete sweep passed a library that rewrites `9;` as `10;` and syncs. On ext4, a power loss inside that sync leaves `10`.
The state appeared only while an unrelated directory operation was unsynced, and the report then blamed that operation.

## Cause

A kept write always brought its size, unless an earlier journal entry was lost.

## Fix

The losses `old-size` and `random-commit` keep a write only in allocated bytes. A trial that keeps an operation no longer restores the growth that was lost with it.

Random programs on real ext4 showed a further missing state. The sync of an appended file committed the whole journal, but needs only the entries before the append.

A crash point with such a rewrite has up to five more losses. A loss of the journal can take more after such a sync.
