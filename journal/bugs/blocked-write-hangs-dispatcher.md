# A write to a silent PostgreSQL hung the dispatcher

- State: fixed
- Found by: an independent model tester who compared the code with its dependencies' documents
- Test: `PostgresLedgerCheck.failsLargeWriteToSilentServer`

## Symptom

No cycle committed after the primary went silent during a statement that exceeded the socket's buffer.

## Cause

The driver's `socketTimeout` limits only reads.

## Fix

`WriteTimeoutSocketFactory` closes a socket whose write makes no progress for that timeout. A limit on the whole transaction was rejected, because it would end slow transfers.
