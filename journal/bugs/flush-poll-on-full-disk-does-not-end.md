# A busy wait for a RocksDB flush on a full disk holds up the campaign

- State: open
- Found by: the control of an earlier bug's script, at commit 12a0f70a
- Test: `DatabaseFaultTest.eachPollOfAFlushOnAFullDiskWritesAgainBecauseOfOpenBug`, which shows the cause and not the whole campaign

## Symptom

A workload requests a flush without waiting, and spins until `rocksdb.num-immutable-mem-table` is 0. Its campaign of 100 runs was stopped after 15 minutes. A second attempt stayed at 88 runs, and was stopped after 2 minutes.
With the Raft library of commit ebb0fdad, whose runs differ, the same campaign passes. The emulation is the same in both.

## Cause

The thread's stacks show that each poll repeats the failed flush, under a limit of the disk's capacity. By reading, that limit ends at a virtual time, and the loop lets no time pass.
Why no budget ended the run was not examined.

## Fix

None was tried. With `--time-limit 20s`, the campaign ends as an error that shows the stack.
