# A copy of a running node exited instead of catching up

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `DamagedExportTest.copyWithoutCompactedSegmentCatchesUp`, `copyWithHardStateOfAnotherTimeCatchesUp`

## Symptom

`tar` copied the snapshot before a compaction and the log after it. The node exited with "the log starts after index 641 and the snapshot ends at index 513".

## Cause

The files of such a copy are of different times. `markLost` allowed for that only in `acknowledged-index`.

## Fix

`markLost` saves what the history lacks, renames the segments that do not connect to the snapshot, and fits the hard state's term and commit index to the history.
It deletes no segment. A first version also renamed a segment with a damaged header. An existing test refused that, so damaged content still stops the node.
