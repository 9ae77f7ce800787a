# A fault cycle reports the good library's backlog of disk writes as a leak

- State: fixed
- Found by: a night of 3 million runs, in one of them
- Test: `PendingWorkIT.backlogOfAStallingDiskIsNoLeak`

## Symptom

The leader's disk was slower than the clients, and stalled for longer than an election timeout. The run got `resource-leak` for the entries after its snapshot.

## Cause

The cycle took equal disk usage over one election timeout as the end of the backlog. One delayed task looks the same.

## Fix

Usage is sampled only at an instant at which the simulation delays no work of the node: no task waits for its start, and no thread waits for the disk or is preempted. Adding `disk.stall` to the interval would have left `slow_down` and preemption.
