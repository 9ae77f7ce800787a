# A range deletion with a row cache was an error with every release of RocksDB

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.rangeDeletionsWithARowCacheAreEmulatedIfTheReleaseAcceptsThem`, and `RefusalTest`

## Symptom

A correct program on RocksDB 7 or 8 could not be checked.

## Cause

Releases 9.10.0 and 10.10.1 refuse the call, and the emulation did not know the release.

## Fix

The call is emulated before release 9, whose native methods are static.

Accepting it always would be a false pass. On 7.10.2 and 8.8.1, the second `get` after a flush returns the deleted value if a snapshot has kept it.
After a later merge, it returns the deleted value with the operand. So the call stays a named error with an open snapshot or a merge operator.
