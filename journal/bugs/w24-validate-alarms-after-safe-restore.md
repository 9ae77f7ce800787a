# `validate` reports lost data after a safe, unannounced restore

- State: fixed
- Found by: an independent model tester
- Test: `RestoreIT.volumeSnapshotCausesNoFalseAlarm`, `TraceFileTest.revealsRollbackWithinIncarnation`

## Symptom

`durable-entry-lost`, after a follower restarted on a backup from its last incarnation.

## Cause

The recorder compared only incarnation numbers, and recorded the disk as `retained`.

## Fix

Before each batch with a claim, the recorder syncs its position in the node directory, and then beside the trace.
A lower position in the directory is `rolled_back`. This does not depend on the library's files, so it excuses no bug of the library.
A copy that only its marker reveals is `unknown`. The files `incarnation` have format version 2, and version 1 is read.
It costs two syncs every 50 ms under load, on the recorder's thread.
