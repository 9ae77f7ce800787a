# A file copy that spans the stop of a 0.3.0 store is trusted

- State: open
- Found by: a code review
- Test: `StoreRestoreCheck.suspectsOnlyCopyThatBeganBeforeShutdown`, whose last assertion is expected to fail

## Symptom

The copy's tables lack commits, and its control file says that the server was shut down. The store starts from it.

## Cause

0.3.0 saved no checksum when it stopped, so nothing in the directory tells this copy from a whole one.

## Fix

None. Suspecting every copy without a checksum would refuse the whole backups of 0.3.0, which must open. The log cannot decide
either, since the shutdown's checkpoint recycles the segments that hold the missing commits.
