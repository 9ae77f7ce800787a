# `check` loses contact while every commit takes seconds

- State: open
- Found by: an independent model tester of operations
- Test: `TransactionQueueTest.readWaitsForQueuedTransactionBecauseOfOpenBug`

## Symptom

With every sync of three coordinators delayed by 7 s, `check` exited with status 3, and 5 of 11 uploads were acknowledged. With 3 s, it kept contact for 200 s.
No result is lost, and the same command attaches again.

## Cause

The leader runs one transaction at a time, and each coordinator always has a cycle queued. So a read waits for three commits, and the next request gets 503 after 10 s.

## Fix

None. The leader's transaction stays open on its only connection until it commits, so a read would need another connection, with its own mirror. That was not built.
