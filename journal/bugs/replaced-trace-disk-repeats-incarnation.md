# A node that lost its storage and its trace repeated incarnation numbers

- State: fixed
- Found by: an independent model tester
- Test: `TraceFileTest.ordersTheFilesOfSuccessiveLostDisks`, `ClockIncarnationTest`

## Symptom

`validate` refused the files that were collected from the old disk together with the new file. Without the old ones, the trace passed.

## Cause

Both counts of starts were on that disk, so the node counted from 2 again. A restored copy of both repeated numbers too.

## Fix

Such a node continues from the seconds since 2020. `validate` counts the jump as one unobserved start, and still treats the disk as
`replaced`. Without that, the jump made the trace inconclusive, and hid a vote that ignored the lost disk.

The order of two such disks rests on the wall clock. The reader cannot order them instead: no record says which came first. For
that reason, files in which an earlier release repeated a number are still refused.
