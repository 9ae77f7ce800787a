# `--bisect` skips good commits for a poorly shrunk finding

- State: fixed
- Found by: a benchmark
- Test: `BisectIT.surplusAddressedFaultsDoNotSkipAGoodCommit`, `BisectIT.aFaultStepThatFindsNoCallDoesNotSkipAGoodCommit`

## Symptom

Fewer than a quarter of the variants pass on a good commit, so git finds no culprit.

## Cause

A variant passes only if it injects every fault, which becomes unlikely under another seed as the faults grow in number.

## Fix

A variant may skip fault steps. One that has no call left for an addressed fault is drawn again, up to eight times, which costs runs.
Counting it as a pass could call a bad commit good, so a finding with very many faults can still skip a commit.
