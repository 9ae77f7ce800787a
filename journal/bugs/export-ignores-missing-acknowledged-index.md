# An export took a log without `acknowledged-index` for complete

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `DamagedExportTest.damagedAcknowledgedIndexDoesNotHideTruncation`

## Symptom

With that file deleted or damaged, a truncated log was exported without a refusal, although the node refused to start.

## Cause

The export counted only the entries that an intact slot proved missing, so an unknown end counted as no loss.

## Fix

Where recovery would stop because of that file, the end is unknown. The export reports a loss unless another directory's log has a later term.
So such a directory must now be omitted, or the loss accepted, even if its log is complete.
