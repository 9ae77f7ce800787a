# After a power loss during a log truncation on ext4, a Raft node can never restart

- State: fixed
- Found by: an independent model tester, on an ext4 loop device
- Test: `LogTruncationTest`

## Symptom

A deposed leader removed uncommitted batches that extended beyond the 4 KiB block of the cut, and lost power inside the following sync.
Every later start failed with "the synced record at offset 138 is damaged". The fleet's replicated ledger uses the same log.

## Cause

`WriteAheadLog` took a truncation for atomic. `ftruncate` zeroes the rest of the cut block, and that page can reach the disk before the new size.
The file then has zeros before intact records, which recovery takes as proof of damage.

## Fix

A segment that loses synced records is always replaced by a copy, as it already was for a cut below its sealed size. The format is unchanged.
Recovery still cuts a torn batch in place: no record after that cut can prove a sync, or recovery would have stopped.

A directory that 0.4.0 or 0.5.0 left in that state opens again. Recovery accepts zeros that reach from the acknowledged index to the end of a 4 KiB block, since no later record was acknowledged.

Cutting at the block boundary first was rejected. The sectors of one block can persist separately, so zeros could still precede an intact record.

A mutant whose bug needs a truncation in place brings that back in its patch.

## Cost

A truncation copies up to one segment (8 MiB by default), needs that much free space, and syncs the directory.
