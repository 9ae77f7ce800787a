# A copy of a running node took replaced entries as committed, and exited

- State: fixed
- Found by: an independent model tester of the Raft library
- Test: `MixedCopyExportTest.commitIndexOfLaterHardStateDoesNotCommitReplacedEntries`

## Symptom

The log of a deposed leader was copied with its uncommitted entries, and its hard state after two more elections.
The node on that copy exited with "conflicts with this node's committed history, so a majority of the disks has rolled back", although no other disk had changed.

## Cause

`markLost` limited the commit index to the log's last index. The commit index has no term, so it then covered entries that a later leader had replaced.

## Fix

`markLost` keeps the commit index only if the log ends in the hard state's term or a later one. That term's leader had every entry that the state calls committed.

## Cost

A copy from the middle of an election knows only its snapshot as committed, so it cannot see a rollback of the majority after that snapshot.

An export of such a mixed copy on which `markLost` has not run [still refuses it as a conflict](export-of-mixed-copy-is-a-conflict.md), and says to name the other directory alone.
