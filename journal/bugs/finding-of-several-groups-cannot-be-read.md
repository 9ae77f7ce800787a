# A finding of several groups keeps a skipped step, and its file is then refused

- State: fixed
- Found by: `check examples/groups.yaml --target ratis --runs 2000 --seed 90417`
- Test: `SeveralGroupsTest.skipsGeneratedStepThatSeveralGroupsExclude`

## Symptom

Two violations were errors instead of findings, and a third could not be shrunk further: "the step 'check_steady_state' needs cluster.groups: 1".

## Cause

The steps after a branch may include that check, which a run with several groups skips. Brief shrinking may keep it, and the reader refused it in any file.

## Fix

Only a strict script is refused for a step that its group count excludes. That was already so for the steps that need several groups.
