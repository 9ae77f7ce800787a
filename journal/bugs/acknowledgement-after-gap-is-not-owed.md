# The loss of an entry that was acknowledged after a gap passed

- State: fixed
- Found by: a benchmark
- Test: `HiddenQuorumTest.passesNoLossOfAnEntryThatWasAcknowledgedAfterAGap`

## Symptom

A follower lacks one event, acknowledges an uncommitted entry, and recovers without it. The trace passes.

## Cause

While a gap hid the end of the log, only the committed part of an acknowledgement counted.

## Fix

The loss is inconclusive unless an observed leader lacks the entry. It is no violation, because the gap may hide a truncation
while the response waited.
