# `fleet init --from` fails on one file that cannot be opened, although other directories have it

- State: fixed
- Found by: an independent model tester
- Test: `LedgerBackupsTest.restoreTakesUnopenableFileFromAnotherSource`

## Symptom

Opening one file of the first source failed with EIO, and the restore exited with 3. No release has this bug.

## Cause

Only a failed read counted as a fault of the source.

## Fix

A failed open does too, so the file is taken from the next source.
