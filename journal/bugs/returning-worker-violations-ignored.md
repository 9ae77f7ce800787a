# A partitioned worker's violations were discarded, and the campaign passed

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.startsNoTaskWithoutLedger`, `WorkerFailureTest.prefersRepetitionToLateResultWithFewerRuns`

## Symptom

A worker was partitioned across the time limit, and returned with 13 violating runs. The ledger answered `IGNORED`, and the
verdict was a pass. If the worker died instead, its tasks were neither counted nor repeated.

## Cause

A worker without an answer started further tasks of its series by itself. The ledger had no row for them, so it could not repeat
them.

A second path lost runs too. The late result of a stopped attempt displaced the full repetition that another worker was executing.

## Fix

The continuation is deleted: a task has a row before it starts. A stopped result is accepted only if no later attempt has been
leased.

Workers idle during an outage. Waiting longer for a silent worker would only move the loss to a longer partition, and accepting
results after the verdict would change an answer that was given.

Two of the testers' scripts require a cut-off worker to start further tasks. With only its leased task, they lose no run and no
violation.
