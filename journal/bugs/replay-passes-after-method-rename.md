# `replay` exited with 0 after a method was renamed, although its variants violated

- State: fixed
- Found by: an independent model tester
- Test: `RenamedCodeIT`

## Symptom

On a refactored build with the bug, `replay` passed and a night said `fixed`.

## Cause

Only a violation with the file's id counted, and the id hashes the method's name.

## Fix

[One classifier](../matching-findings.md) judges every run of a rerun.
