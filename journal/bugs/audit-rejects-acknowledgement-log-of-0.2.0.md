# `fleet audit` refused a log of 0.2.0 with a retried batch

- State: fixed
- Found by: an independent model tester
- Test: `AcknowledgementTest.readsRetriedBatchOfVersion1`

## Symptom

The audit exited with 2, for old and new campaigns.

## Cause

The conversion of version 1 renamed the fields, but not the outcome `RETRIED`.

## Fix

It is read as `FAILED`. Releases 0.1.0 and 0.2.0 have no other outcome with another name.
