# A cut line in a file of several nodes was refused

- State: fixed
- Found by: an independent model tester
- Test: `TraceReadingTest.skipsACutLineBeforeRecordsOfOtherNodes`

## Symptom

`validate` exited with 2 if other nodes wrote lines between a cut line and the restart of its node.

## Cause

The reader required the very next record to begin an incarnation.

## Fix

Each cut line is matched with a later restart, or with the end of a node's records. An unmatched line is reported at the end of
the file.
