# A sweep passes a library that fails after a second crash in its recovery

- State: fixed
- Found by: a tester of what the search skips
- Test: `SecondPassTest.secondCrashThatChangesOnlyTheMemoryOfTheNextIncarnationIsRun`, `CrashKeyTest.stepThatChangesTheNextStartChangesTheKey`

## Symptom

A mutant's recovery leaves a marker if it crashes. The next recovery then reports the right state and leaves the right files, but the node fails at its first append.
The deciding case passed it with the seed 5, also with `sweep.audit_percent: 100`. Release 0.5.0 rejected it.

## Cause

A second crash got a run only for a new pair of state and files, and an idempotent recovery ends at one pair. Only a random audit could show a defect in the node's memory.
The second pass restored the omitted first crashes, and no second ones.

Three more shortcuts could decide a pass. Recoveries were shared between restart times, a crash that failed alone got one run for all first crashes,
and `CrashKey` lacked the next start's build, settings and clock offset.

## Fix

The [second pass](../sweep-by-recovered-state.md#one-run-for-each-path-of-a-recovery) runs a second crash for each path of the next recovery: its branches, its calls and the files that it found.
The key also has the promises and the next start. The calls alone would not do, since two paths can make the same ones. A run for every distinct second crash [cost too much](second-pass-takes-hours.md).
