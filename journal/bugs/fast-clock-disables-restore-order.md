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

One attempt added the clock's whole value to a stored term that is ahead of the clock. It ordered the restores in the test, but was undone:

- The term then stays ahead for years, and counts the trusted starts of a branch. An abandoned branch with two of them outranks a later restore with one.
  In a test of that case, 30 days after the wrong reading, an intact voter became lost. The same test passes without the attempt.
- About ten such starts take the term past 2^53, which JSON readers do not hold exactly.

No increment can order all cases. A backup from before the wrong reading has no record of it, and the abandoned term can be arbitrarily high.
The same holds for a clock that is set back between two restores.

A trusted start could refuse a term that is ahead of its clock. That misses both of those cases,
and a clock that was once years ahead would prevent every restore for years.
