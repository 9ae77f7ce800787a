# `--bisect` skips good commits for a poorly shrunk finding

- State: open
- Found by: a benchmark
- Test: `BisectIT.surplusAddressedFaultsDoNotSkipAGoodCommit`, `BisectIT.aFaultStepThatFindsNoCallDoesNotSkipAGoodCommit`

## Symptom

Fewer than a quarter of the variants pass on a good commit, so git finds no culprit.

## Cause

A variant passes only if it injects every fault, which becomes unlikely under another seed as the faults grow in number.

## Fix

For fault steps it is fixed: a variant may skip them, as it already could beside an addressed fault. Before that, 0 of 1,000
variants of an unshrunk run with 151 steps passed.

For addressed faults it is open, and the first test is expected to fail. A finding does not say which of its faults the bug needs,
so a variant that misses one has tested nothing. Counting it as a pass could call a bad commit good.
