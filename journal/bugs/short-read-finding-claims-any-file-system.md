# A finding that needs short reads claimed every file system

- State: fixed
- Found by: an independent model tester
- Test: `StatedCauseIT.aRunWithShortReadsDoesNotClaimEveryFileSystem`

## Symptom

The line `disk model` said that it happens on any file system, and never named the short reads.

## Cause

The line knew only injected faults. Short reads and foreign files are settings, and a limit fails a call without a fault.

## Fix

It names all of them, and claims every file system only without short reads. The signature does not name them.
