# `--bisect` answered good for a build with the bug and a renamed exception

- State: fixed
- Found by: an independent model tester
- Test: `RenamedCodeIT`

## Symptom

A variant broke the finding's rule by its write, and the answer said that none did.

## Cause

A match needed the recorded exception's name, and every other violation of a variant was ignored.

## Fix

`--bisect` and `confirm` use [the classifier](../matching-findings.md). An unknown run makes the answer `skip`.
