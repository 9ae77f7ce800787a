# While the ledger cannot commit, `/metrics` keeps its last healthy values

- State: fixed
- Found by: an independent model tester
- Test: `SlowLedgerTest.answersExchangeThatOutlastsClientTimeoutAndReportsDelay`

## Symptom

During an outage of 35 s, no documented alert condition held.

## Cause

Only a commit updated the delay and the worker count.

## Fix

The delay is at least the time for which the next commit is overdue, so `/health` also says `degraded` while a cycle blocks. The worker count is 0 while nothing commits.
