# A progress check takes the entries of endless elections for a download

- State: fixed
- Found by: a benchmark
- Test: `DiskGrowthTest.ignoresLaggingNodeThatAppendsTheEntriesOfNewLeaders`

## Symptom

A wait on Ratis had a timeout of 537 s of virtual time, and still ran after 3,600 s. It took over 393 CPU seconds in a night.

## Cause

[Growth counts](own-writes-prolong-a-progress-wait.md) on a node that lags and applies nothing. Here nothing was committed, and such a node appended an entry in each of its terms.

## Fix

A node that has an entry of a term that began during the wait needs no snapshot, so its growth does not count.
