# Generated commands of the largest size go to up to four groups

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.generatedCommandsOfAnExactSizeGoToOneGroup`

## Symptom

One of 2,733 default runs on `raft` with four groups was out of memory in a heap of 854 MiB. It wrote 16 MiB to each of three groups, and needed 923 MiB.

## Cause

The size planner allows for one group, and a step runs in each selected group.

## Fix

A generated scenario with `write_sized` has one primary group.
