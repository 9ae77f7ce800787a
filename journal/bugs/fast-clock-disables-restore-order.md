# After a trusted start under a fast clock, restores are unordered

- State: open
- Found by: an independent model tester
- Test: `AbandonedBranchTest.laterRestoreOutranksEarlierRestoreAfterFastClock`

## Symptom

One node's clock was a day ahead at one trusted start. Until that day has passed,
[a copy from between two restores](backup-between-two-restores-replaces-writes.md) can again replace acknowledged writes.

## Cause

The term of the wrong clock spreads to every node and backup. While it exceeds the clock's value, a restore adds only a random amount.
By the code, a clock before November 2023 has the same effect.

## Fix

None was tried, for lack of time. A trusted start could refuse a term that is ahead of its clock, but could then restore nothing until that time.
