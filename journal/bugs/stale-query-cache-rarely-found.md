# A query cache that a restore leaves stale was rarely found

- State: fixed
- Found by: an independent model tester
- Test: `ServiceWorkloadIT.reportsQueryCacheOfFollowerUnlessRestoreClearsIt`

## Symptom

`service-cache-after-restore` of `benchmarks/workload-bugs` passed 817 runs, although most runs have an install.

## Cause

Only a node that answered a client executed a query, which on `raft` is the leader. The bug needed a node that leads, installs a snapshot without a restart, and leads again.

## Fix

Every node executes the clients' latest queries, and repeats them after a restore (`RepeatedQueries`).
