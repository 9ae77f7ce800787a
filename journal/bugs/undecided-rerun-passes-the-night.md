# A night passed although the rerun of a baseline's finding was undecided

- State: fixed
- Found by: an independent model tester
- Test: `MissingEvidenceIT.anUndecidedRerunOfAnyRuleFailsTheNight`

## Symptom

A wrong fix replaced an exception with an endless loop. The finding became `not-reproduced`, and the night exited with 0.

## Cause

Every inconclusive run counted as a missed fault, except a stall in the rerun of a `no-progress` finding.

## Fix

A run records whether it only missed a fault or a step. Any other undecided run of a rerun fails the check `rerun of ID`, makes `replay` exit with 3 and makes `--bisect` skip.
