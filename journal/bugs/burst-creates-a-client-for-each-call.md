# A burst gave a service one client for each call, and the run took minutes

- State: fixed
- Found by: an independent model tester
- Test: `ServiceWorkloadIT.burstCreatesABoundedNumberOfClients`

## Symptom

A campaign on `service-stores` of `benchmarks/workload-bugs` stayed in one run for over 300 CPU seconds, far beyond its time limit. That run had 70,003 clients.

## Cause

A call that found no idle client created one. A state keeps a session for each client, and its digest is computed after each command, so the cost was quadratic in the burst.

## Fix

With 64 open commands or queries, the oldest times out early, and its client is idle again.
