# Whole copies of stopped store members were discarded as damaged

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

After a move to new disks, both current members counted as empty. The outdated third won, with none of 75,000 rows.

## Cause

The first fix of [a copy with an early log](copy-with-early-log-is-trusted.md) took every failure of `pg_waldump` for a short log.
That program reads the segment size from any one segment, and a preallocated one holds only zeros.

## Fix

Preallocated segments are omitted. Only the errors of a missing record reject a directory; any other stops the start and changes nothing.
A copy whose checksum matches is not examined at all.
