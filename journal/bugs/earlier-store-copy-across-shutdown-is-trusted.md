# A file copy that spans the stop of a 0.3.0 store is trusted

- State: fixed
- Found by: a code review
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The copy's tables lack commits, and its control file says that the server was shut down. The store starts from it.

## Cause

0.3.0 saved no checksum when it stopped, so nothing in the directory tells this copy from a whole one.

## Fix

The scripts of the PostgreSQL store are deleted. The replicated ledger has no clone and no rewind, and trusts no restarted disk until it has caught up. A copy that is imported into it is still trusted as release 0.4.0 serves it.

## Earlier attempts

None. Suspecting every copy without a checksum would refuse the whole backups of 0.3.0, which must open. The log cannot decide
either, since the shutdown's checkpoint recycles the segments that hold the missing commits.
