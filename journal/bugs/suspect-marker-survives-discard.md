# A member cloned twice after an interrupted rewind of a suspect directory

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The first, complete clone was discarded as a file copy.

## Cause

`postgres.suspect` outlived the discarded directory, and was moved into the clone.

## Fix

Discarding a directory deletes that marker.
