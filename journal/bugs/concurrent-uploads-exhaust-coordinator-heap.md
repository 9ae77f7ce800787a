# Simultaneous submissions exhausted a coordinator's heap

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorTest.refusesUploadsBeyondCapacityButRenewsStoredArtifact`

## Symptom

Sixteen uploads of a 61 MB jar ended a coordinator with a heap of 1 GiB.

## Cause

Uploads had no memory budget, and an exchange took its budget after it was read.

## Fix

Both take a budget for their `Content-Length` before they are read, and get 503 beyond it. Uploads have at most a quarter of the
heap. A client does not upload a jar that the ledger has, so equal submissions do not queue behind each other. That costs one more
request for each new jar.
