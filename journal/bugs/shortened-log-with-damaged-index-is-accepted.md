# A cut inside the last batch goes unnoticed if its index slot is damaged too

- State: open
- Found by: a code review
- Test: `known-bugs/shortened-log-with-damaged-index-is-accepted/repro`

## Symptom

The log is cut between two records of its last batch, and the newer slot of `acknowledged-index` is damaged.
The node starts, and an only voter loses the rest of that batch.

## Cause

The files equal those after a power loss that tore the slot of a shorter batch, from which the node must start.

## Fix

At first the index had one slot, and a loss of any length went unnoticed, also with a deleted index. Two slots that are written in turn fixed that
(`LastBatchRecoveryTest.stopsOnShortenedLogAndDamagedSlot`, `stopsOnShortenedLogWithoutIntactSlot`). In exchange, damage to the older slot alone stops the node.

The remaining case needs both slots synced before an acknowledgement, a third sync for each batch. That was not tried.
