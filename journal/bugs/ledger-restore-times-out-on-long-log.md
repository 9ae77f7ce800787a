# A restore from replicas with a long log fails after 10 s

- State: fixed
- Found by: an independent model tester
- Test: `LedgerBackupsTest.restoresLogWhoseReplayOutlastsRequestTimeout`

## Symptom

A ledger had 1.1 million results, and a Raft log of 239 MiB. On JDK 17 and half a core, `fleet init --from` failed twice with "no majority answered within 10 s".
On a whole core it succeeded.

## Cause

The restore opens the history as a cluster of one, and queried it as soon as it led. A node leads before it has applied its log, and the query had the timeout of a request.

## Fix

The restore waits, without a timeout, until the log is applied or the replica stops.
