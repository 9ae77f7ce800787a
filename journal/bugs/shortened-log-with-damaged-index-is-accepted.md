# A cut inside the last batch goes unnoticed if its index slot is damaged too

- State: fixed
- Found by: a code review
- Test: `DamagedSlotRecoveryTest`

## Symptom

The log was cut between two records of its last batch, and the newer slot of `acknowledged-index` was damaged.
The node started, and an only voter lost the rest of that batch.

## Cause

The files equalled those after a power loss that tore the slot of a shorter batch, from which the node must start.

## Fix

A slot is written only after a whole batch is synced. So a crash that tears a slot leaves a log that ends with a complete batch.
In version 2 of the segment format, each record says whether its batch continues. Beside an unreadable slot, recovery requires
that the last record ends a batch, and lies beyond the intact slot.

Recovery itself can acknowledge a part of a batch, or several batches. A torn slot would then stop a good node, or hide a cut.
So it replaces the file atomically in these cases, and if the last segment is empty. That needs 8 KiB of free space.
A write costs no further byte or sync. A last batch that was written in version 1 has no flags, and is checked as before.

At first the index had one slot, and a loss of any length went unnoticed, also with a deleted index. Two slots that are written in turn fixed that
(`LastBatchRecoveryTest.stopsOnShortenedLogAndDamagedSlot`, `stopsOnShortenedLogWithoutIntactSlot`). In exchange, damage to the older slot alone stops the node.
It was a wrong guess that the remaining case needed a third sync for each batch.
