# A stop on a damaged disk that 0.3.0 recorded was a violation

- State: fixed
- Found by: an independent model tester
- Test: `DamageStopMigrationTest`

## Symptom

A server of 0.3.0 or earlier stopped on a damaged file. `validate` reported `cannot-restart`.

## Cause

Those releases record the kind `stopped` without an injected fault, as they do for a bug in a recovery.

## Fix

The reader migrates such a record to `damage_detected`, which today's server would write. It was first thought that `reason` cannot be
interpreted. That holds for other libraries, but these servers wrote the class of the exception there. The records of other
recorders and of the simulator keep their kind.

Servers of all three releases were started on an overwritten `hard-state`, a truncated segment and a deleted log. The nine traces
were violations, and are now inconclusive. The former reproduction had a reason that no release writes.
