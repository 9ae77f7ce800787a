# `formatStorage` throws when it is repeated after a late crash

- State: fixed
- Found by: an independent model tester
- Test: `RecoveryTest.repeatsFormatThatWroteItsHardState`

## Symptom

After a kill at one of its last two syncs, every repetition failed with "holds a node's files".

## Cause

Any hard state counted as that of a node that has run.

## Fix

As in a restore, a hard state that equals the one to write ends the call successfully. A node changes its hard state before it stores anything else.
