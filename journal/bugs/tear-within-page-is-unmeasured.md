# The `linux` model tears a page in a way that was never measured

- State: limit
- Found by: [a review of findings](../findings-read-kafka-microraft.md#the-undecided-findings)
- Test: `LossClassificationTest.tearsPageOnlyWithSmallerAtomicWrites`

## Symptom

Kafka's K6 and a sampled finding of Ratis's R8 need a power loss that keeps only part of a page of 4 KiB. They are false alarms if
ext4 and XFS never do that.

## Cause

The model lets each sector of 512 bytes persist independently.

## Fix

Whether a page tears is a property of the user's drive, which the checker cannot measure. It is now the setting `disk.atomic_write_bytes`: 512 or 4,096.

The default stays 512, the logical sector of most drives and all that they promise. A default of 4,096 for `linux` was rejected by argument: it would
leave out a fault that production can cause, change the meaning of each stored `torn-head` and `torn-tail`, and seldom tear the small writes of a short run.
A finding that needs part of a page says so.
