# A run with large values and a restore exhausts the heap

- State: fixed
- Found by: an independent model tester
- Test: `CommandSizesTest.groupsAndRestoredClustersShareOneBudget`, `EndedIncarnationTest.incarnationsShareEqualLargeValues`

## Symptom

A generated run with five voters, values of 700 KB and a restore did not fit in the 1,020 MiB of the smallest worker.

## Cause

Each state machine had its own copy of every value. Each restored cluster, and each group, had its own budget of large values. The earlier cluster's stopped nodes stayed in memory until the run's end.

## Fix

State machines share equal values from 4 KiB on, one budget covers the run, and a restore releases the nodes that it stops.
