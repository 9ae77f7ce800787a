# `fleet backup` answered a wrong path with a raw exception

- State: fixed
- Found by: an independent model tester
- Test: `ExitStatusIT.aBackupNeedsAFileInAnExistingDirectoryAndNoCertificate`

## Symptom

For a directory, or a file in a missing one, the command exited with 3 and named a temporary file. Every fleet command also refused an empty `CRASHPOINT_CERTIFICATE` as a directory.

## Cause

The path was not checked, and the empty path is the working directory.

## Fix

Such a path gives status 2 before any request. An empty certificate path counts as none, so the JDK's certificates are trusted.
