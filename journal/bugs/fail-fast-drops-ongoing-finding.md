# `--fail-fast` dropped an ongoing finding from the baseline

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.failFastKeepsAnOngoingFindingBesideANewOne`

## Symptom

A gate stopped at a new bug. After that bug was fixed, the gate passed, although an older bug remained.

## Cause

The next baseline was only what this campaign had confirmed, and `--fail-fast` confirms one finding.

## Fix

The output holds the file of every baseline finding that is not `fixed`, and the next campaign reads those too. `junit.xml`
reports an ongoing one as a failure. Shrinking every rerun was rejected, because it changes what `--fail-fast` reports.
