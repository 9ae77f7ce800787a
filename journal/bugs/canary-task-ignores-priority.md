# A night's canary search does not give up its thread

- State: open
- Found by: an independent model tester
- Test: `known-bugs/canary-task-ignores-priority/repro`

## Symptom

On a fleet with one thread, a check with a higher priority waited over 30 s for the canary of a time-limited campaign.

## Cause

Only the tasks of a series are preempted. The canary's search is one task, and has no partial result.

## Fix

None. Preempting it would discard its work, so frequent checks could keep it from ever ending. It would have to become many tasks.
It holds one thread of the fleet, and changes no verdict.
