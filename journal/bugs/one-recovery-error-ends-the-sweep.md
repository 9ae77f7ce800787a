# An error in one recovery ended a whole sweep

- State: fixed
- Found by: an independent model tester
- Test: `FirstCrashSelectionTest.anErrorOfOneRecoveryCostsOnlyItsOwnCrash`

## Symptom

One class of loss made a recovery exhaust the heap. The sweep ended after 3 runs, without the findings of another bug.

## Cause

The run that lists the crashes recovers each of them, and one exception discarded the list.

## Fix

A first or second crash whose recovery ends in an error gets a run of its own, which reports that error. A recovery that blocks still ends the listing run.
