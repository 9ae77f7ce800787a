# Damage to the last acknowledged batch passed for a torn write

- State: fixed
- Found by: a documented limit, which an independent model tester reproduced
- Test: `LastBatchRecoveryTest.stopsOnDamageAtEachByteOfAcknowledgedBatches`

## Symptom

One flipped bit in the last record, and one restart, removed an acknowledged write without an error.

## Cause

Only a later record proved that a batch had been synced.

## Fix

After the sync of a batch, its last index is written to `acknowledged-index` and synced. Only then is the batch acknowledged.
Recovery stops if the intact history ends before that index. The file is written only while the log is synced, so a crash tears
one of the two and never both. Damage to both therefore stops the node too. The cost is a second sync for each batch.

A proof record in the segment would need a disk block of its own for each batch, and would not reveal a shortened file. A field in
the segment's header would make the `corrupt` model spare the whole segment.

The first attempt also lowered the index in place before a truncation. The default campaign broke it: after a failed sync,
recovery read the lower index from the cache, and a power loss brought back the higher one. The index is lowered by a rename.
