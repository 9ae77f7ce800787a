# A power loss during recovery tore both the log and an index slot

- State: fixed
- Found by: a code review
- Test: `InterruptedRepairIT.restartsAfterTornRepairBesideUnsyncedSlot`

## Symptom

Every start ended with "a slot of the acknowledged index is damaged", although only a short write and two crashes had happened.
Under the `torn` model, about 1 in 100 random losses at the last crash showed it. No campaign had found it.

## Cause

A kill interrupted a short write to a slot, which was then intact but unsynced. Recovery rewrote the last batch in place,
so a power loss found unsynced writes in both files.

## Fix

Recovery syncs the index before it rewrites a record. That costs one sync, only if the log extends beyond the index.
