# A majority that is restored from backups of two histories never serves

- State: open
- Found by: an independent model tester
- Test: `AbandonedBranchTest.majorityFromTwoBranchesServes`

## Symptom

A has a current backup, C has one that an earlier restore abandoned, and B is empty. A and C start with `--restored --trust-disk`.
C exits with status 3, and reads get 503. Emptying C, as its error says, leaves two of three voters lost. No write is lost.

## Cause

C elects A, and stops at A's first entry that conflicts with its committed history. A then has no majority that could confirm B.

## Fix

The manual now says to repeat the restore with a backup of C that is not abandoned. Without one for a majority, the cluster cannot be restored.

Two changes to the code were considered, and not tried:

- C could discard its committed history. If a [wrong clock](fast-clock-disables-restore-order.md) ranked the histories, that deletes the current one without an error.
- A trusted start could accept an empty directory. Two empty nodes could then elect each other, and serve an empty store.
