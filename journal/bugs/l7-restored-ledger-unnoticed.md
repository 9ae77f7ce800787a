# A restored ledger went unnoticed after the workers restarted

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.noticesRestoredLedgerAfterWorkerRestart`, `WorkerFailureTest.noticesRestoredLedgerThatHasCountedPastLostRevision`

## Symptom

The ledger was restored and the workers were restarted. The campaign passed, although 5 acknowledged tasks were lost.

## Cause

Workers kept revisions only in memory, and only for open campaigns. A revision was a counter, which a restored ledger could reach
again.

## Fix

A worker saves the revisions of its last 100 campaigns before it deletes an acknowledged result. It sends all of them after a
restart or an outage. A revision also names the newest result and the worker process that delivered it, and the ledger must have
that row.

This costs one small unsynced file write for each exchange with results, and one keyed query in a cycle. If no worker with a lost
revision returns before the campaign ends, nothing can show the restore, and the tasks are run again.
