# An explanation had an unusable target, the wrong state, and unlabelled stacks

- State: fixed
- Found by: an independent model tester
- Test: `StatedCauseIT.anExplanationOnASavedBuildKeepsTheTargetAndShowsTheRecoveredState`

## Symptom

Its file named the target `builds/HASH`. The row of a wrong recovery showed an empty log without voters. The threads of a failure were those of the event before, without a note.

## Cause

The file took the target of the command line, and the row took the model's state, which adopts no wrong recovery.

## Fix

The file keeps its target on a saved build, also in `confirm`. The row shows what the node recovered, and the threads' heading names their event.
