# A crash window of Kafka is reported as a missing sync

- State: open
- Found by: an independent model tester
- Test: `known-bugs/crash-window-blamed-on-unrelated-sync/repro`

## Symptom

A power loss undoes one of two renames of a truncation, which leaves a hole in the log. The violation is real, but the report blames
an unsynced write of the time index. A kill between the renames gives the same hole, so that sync would not repair it.

## Cause

Not traced. `Attributor.explainCrash` blames each lost effect whose loss alone makes the recovery fail. It looks for a window only
at the call that made that effect.

## Fix

None was tried. The verdict is right, and a change of the trials changes the signatures of stored findings and mutes.
