# A library whose linearizable reads return stale results passes

- State: fixed
- Found by: an independent model tester
- Test: `ClientResultIT.reportsCachedQueryResult`

## Symptom

A library that caches query results, or executes a query before it has confirmed its leadership, passed every campaign.

## Cause

The checker read the state machine's digest when the library replied. The adapters discarded the query's result, so nothing compared it.

## Fix

`KeyValueStateMachine.executeQuery` returns the digest, and `OperationCallback.onQueryResult` takes it from the library. The adapters of `raft`, Ratis, MicroRaft and jgroups-raft use both. `onSuccess` remains for a library that only grants a read, such as SOFAJRaft.

## Cost

An adapter of 0.5.0 works unchanged, but its query results are compared only once it calls `onQueryResult`. Queries on those three libraries can now get an injected failure.
