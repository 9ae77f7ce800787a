# One partial line made `fleet audit` refuse a log for ever

- State: fixed
- Found by: an independent model tester
- Test: `AcknowledgementTest.readsRecordsAroundOneThatIsCutAnywhere`

## Symptom

After a full disk, every audit with that worker's log exited with 2.

## Cause

The next record was appended to the partial line, and the reader refused the whole file.

## Fix

The writer ends a partial line first. The reader skips the beginning of a record with a warning, and reads a record that an
earlier release appended to it. It still refuses any other file.
