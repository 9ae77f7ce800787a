# `replay --json` named another finding

- State: fixed
- Found by: an independent model tester
- Test: `FindingEvidenceIT.theJsonOfARunWithTwoCausesNamesThatOfTheFile`

## Symptom

For a run with two causes, the JSON had another id than the file.

## Cause

It printed the first cause.

## Fix

It prefers the cause with the file's id.
