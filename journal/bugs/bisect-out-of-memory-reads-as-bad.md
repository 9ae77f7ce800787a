# `--bisect` without memory marked a good commit as bad

- State: fixed
- Found by: an independent model tester
- Test: `BisectIT.aBuildThatIsMissingOrHasNoMemoryIsSkipped`

## Symptom

It exited with 3, which git reads as bad.

## Cause

Only exceptions and linkage errors were turned into a skip.

## Fix

Every error of a run is a skip, and the launcher turns any remaining 2 or 3 into 128.
