# `--trust-disk` on a file copy loses an acknowledged write

- State: fixed
- Found by: an independent model tester
- Test: `RestoreIT.fileCopyOfOnlyVoterDoesNotLeadAndIsExported`, `CopyDetectorTest.marksCopyAsLostOnce`

## Symptom

A restored backup and a lagging node were started as a bare majority, and overwrote a write that the third voter held.

## Cause

The option confirmed any directory.

## Fix

The server refuses the option on a [detected copy](l1-old-only-voter-leads-alone.md), unless `--restored` accepts the loss.
The refusal lasts until the node is confirmed, so a plain start in between does not end it.

The tester's script requires the start that is now refused. If that node starts without the option, the write survives.
