# A power loss during recovery tore both slots of the acknowledged index

- State: fixed
- Found by: a campaign, in 2 of 28,000 runs
- Test: `LastBatchRecoveryTest.repeatsInterruptedIndexWriteInTheSameSlot`

## Symptom

Every start ended with "a slot of the acknowledged index is damaged", although only crashes had happened.

## Cause

A kill interrupted a short write to the older slot, whose first bytes never change. That slot was then intact but unsynced.
Recovery always wrote the newest slot, so a power loss found unsynced writes in both.

## Fix

A log that extends beyond the newest slot proves that slot's sync. Recovery then writes the older slot, as the interrupted write did.
