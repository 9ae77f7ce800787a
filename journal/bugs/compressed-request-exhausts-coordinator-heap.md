# A compressed request evades the limit of 64 MiB

- State: fixed
- Found by: an independent model tester
- Test: `LargeRequestTest.refusesRequestThatExpandsWithoutBound`

## Symptom

A submission of 5 MB inflated to 1,200 MiB, and ended the coordinator.

## Cause

Requests were decoded like migrated rows, which may be compressed.

## Fix

A request must be plain, and has at most 5,000,000 values, since one byte can become an object. Submissions and lists of hashes also share the memory budget of uploads, at 16 times their size.
