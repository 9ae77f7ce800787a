# After a trusted start under a fast clock, restores are unordered

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.earlierClusterHasNoEffectOnTheRestoredOne`

## Symptom

One node's clock was a day ahead at one trusted start. Until that day has passed,
[a copy from between two restores](backup-between-two-restores-replaces-writes.md) can again replace acknowledged writes.

## Cause

The term of the wrong clock spreads to every node and backup. While it exceeds the clock's value, a restore adds only a random amount.
By the code, a clock before November 2023 has the same effect.

## Fix

The trusted start and its terms from the wall clock are deleted. Each [restore creates a new cluster](../restore.md), which refuses
the directories and messages of every other, so restores need no order.
