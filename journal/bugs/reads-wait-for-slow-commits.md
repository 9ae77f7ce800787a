# `check` loses contact while every commit takes seconds

- State: open
- Found by: an independent tester of operations
- Test: `TransactionQueueTest.readWaitsForQueuedTransactionBecauseOfOpenBug`

## Symptom

With every sync of three coordinators delayed by 3 s, `check` exited with status 3 within 135 s, because its status requests timed out. With 1.5 s it did not.
With 7 s, one of eight uploads was acknowledged.
No result is lost, and the same command attaches again.

## Cause

The leader runs one transaction at a time, and each coordinator always has a cycle queued. So a read waits for three commits, and the client's timeout is 15 s.

## Fix

None. The leader's transaction stays open on its only connection until it commits, so a read would need another connection, with its own mirror. That was not built.
