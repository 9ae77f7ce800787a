# A majority that is restored from backups of two histories never serves

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.earlierClusterHasNoEffectOnTheRestoredOne`

## Symptom

A has a current backup, C has one that an earlier restore abandoned, and B is empty. A and C start with `--restored --trust-disk`.
C exits with status 3, and reads get 503. Emptying C, as its error says, leaves two of three voters lost. No write is lost.

## Cause

C elects A, and stops at A's first entry that conflicts with its committed history. A then has no majority that could confirm B.

## Fix

The trusted start and its terms from the wall clock are deleted. Each [restore creates a new cluster](../restore.md), which refuses
the directories and messages of every other, so restores need no order.
