# A hidden `._*.log` file, as macOS creates, keeps a node from starting

- State: fixed
- Found by: an independent model tester
- Test: `RecoveryTest.ignoresAndKeepsForeignFilesWithItsSuffixes`

## Symptom

Nodes exited with "checksum mismatch" for a file that they had not written.

## Cause

Segments and snapshots were selected by their suffix alone.

## Fix

Recovery, export, format and the deletion of snapshots accept only 19 digits before the suffix.
