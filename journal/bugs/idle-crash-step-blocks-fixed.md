# A saved finding made the repaired library inconclusive

- State: fixed
- Found by: an independent model tester
- Test: `FindingEvidenceIT.aStepThatInjectsNothingOnTheFaultyBuildIsNotRequiredOfTheFixedOne`

## Symptom

The rerun said that a crash step had injected no fault, and the campaign exited with 3.

## Cause

The shrunk scenario kept a step that injected nothing on the faulty build either, and the rerun required every fault.

## Fix

The finding's file marks each such step as `optional`. A file of an earlier release does not record which steps were idle, so
there the step must be marked by hand.
