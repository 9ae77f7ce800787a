# A campaign with about 20,000 findings fails on a fleet

- State: fixed
- Found by: the project's own list of limits
- Test: `FleetTest.mergesStateBeyondSizeOfOneCompletion`, `LargeMergeTest`

## Symptom

By calculation, its merge failed, and the campaign stopped as `failed`. No real campaign has reached that size.

## Cause

A merge's result holds every finding's cause, and was one completion of at most 32 MiB.
With 5,000 [copied findings of Ratis](../incremental-download.md), it had 1.6 kB for each, so that library reached the limit near 20,000.

## Fix

The executor uploads a result of over 16 MiB as artifacts, and its completion only names them. The transaction that applies the result deletes them, so no campaign keeps a copy for every merge.
The test stores 50,000 findings, or 80 MB, on three replicas. Storing only the state as a file would have left the progress and the outcome, which reach the same limit near 40,000.

A coordinator still decodes the whole result. If its heap is less than eight times as large, it fails the merge and names the heap that it needs.

## Cost

Each merge still reads and writes the whole state, and its transaction delays the other workers. Smaller results are unchanged.
