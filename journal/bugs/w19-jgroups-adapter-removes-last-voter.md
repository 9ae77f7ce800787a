# The jgroups-raft adapter removed the last voter

- State: fixed
- Found by: an independent model tester
- Test: `ThreadedTargetsIT.jgroupsAdapterKeepsLastVoterAfterInheritedRemoval`

## Symptom

Requests for the voters A, and after a restart for B, ended with no voter. The library was blamed with `no-progress`.

## Cause

The adapter chose its next step from the applied members, and ignored a removal that an earlier leader had appended.

## Fix

It tracks the removals in the log, and requests no removal that could leave no member. Other overlapping changes are still
requested, because the library must handle them.
