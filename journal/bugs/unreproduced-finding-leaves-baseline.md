# A `not-reproduced` finding left the baseline

- State: fixed
- Found by: a design review by a model
- Test: `BaselineIT.unreproducedFindingIsRerunUntilItShowsAgain`

## Symptom

A rare bug vanished after one night on which its scenario missed a fault, or ended in an error.

## Cause

Only confirmed findings were carried over, although `not-reproduced` proves nothing.

## Fix

Such a finding is carried and rerun until it is `fixed`, or its file is deleted. Each costs up to 100 variants a campaign. Failing
on it would block every fix that removes the storage call.

A real fix that shifts the timing still gets `not-reproduced`, so `BaselineIT` accepts that status where the replay misses a
fault. It also asserts that exactly the findings that are not fixed keep their files.
