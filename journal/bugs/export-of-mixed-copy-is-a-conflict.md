# An export refuses a mixed copy of a running node as a conflict

- State: open
- Found by: an independent model tester of the Raft library
- Test: `MixedCopyExportTest.exportRefusesLaterHardStateAsConflictBecauseOfOpenBug`

## Symptom

The files of a running node were copied one by one across a change of leader. Beside an intact directory, 26 of 5,483 exports of such copies were refused as a conflict,
although the group had only one history. No write is lost, and an export of the intact directory alone succeeds.

## Cause

The copy has a deposed leader's uncommitted entries, and the commit index of a later hard state. That index has no term, so the export takes those entries as committed.

## Fix

None was tried for the export. [`markLost` drops such a commit index](copy-commits-replaced-entries.md), but an export also reads directories on which it has not run.
Dropping it there too could hide a real conflict with a node that stopped during an election.
