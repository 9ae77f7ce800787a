# The `linux` model tears a page in a way that was never measured

- State: open
- Found by: [a review of findings](../findings-read-kafka-microraft.md#the-undecided-findings)
- Test: none, because the correct behaviour is unknown

## Symptom

Kafka's K6 and a sampled finding of Ratis's R8 need a power loss that keeps only part of a page of 4 KiB. They are false alarms if
ext4 and XFS never do that.

## Cause

The model lets each sector of 512 bytes persist independently.

## Fix

None. Only power losses on real drives can decide it, and atomic pages would hide real bugs if drives do tear them. The report of such a
finding states the assumption.
