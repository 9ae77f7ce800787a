# A SQLite migration needed twice the documented space

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `LedgerFileTest.storesLargeTransactionOnlyOnce`

## Symptom

With free space of 1.3 times the ledger's size, the disk filled and the ledger accepted no campaign.

## Cause

The copied results went to the write-ahead log, and its checkpoint needed the same space again.

## Fix

The [rollback journal](sqlite-ledger-file-incomplete-after-stop.md) holds only overwritten pages, and the migration appends.
