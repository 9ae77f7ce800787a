# A clone that was interrupted after its control file blocked the election

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

All members were killed when a clone had its control file, but not its whole log. Two then waited for the third without end.

## Cause

The clone counted as whole, and its server waited for the missing log.

## Fix

That of [the unsynced clone](unsynced-clone-is-trusted.md): a member is empty until its clone is complete.
