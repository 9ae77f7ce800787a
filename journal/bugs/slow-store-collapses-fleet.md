# A slow store nearly stopped the fleet, and looked healthy

- State: fixed
- Found by: an independent model tester
- Test: `SlowLedgerTest`, `WorkerFailureTest.expiresNoWorkerWhoseHeartbeatWaitsInAnotherCoordinator`

## Symptom

With commits of 2 s, 1,000 workers got 86 acknowledgements in 20 s, against about 2,000 normally. `/health` answered `ok`.

## Cause

With two coordinators an exchange waits for four commits, and its timeout was a fixed 5 s. The coordinator then granted leases to a
request that nobody waited for, and the worker's next request released them and timed out too.

## Fix

A repeated request [collects the earlier answer](../fleet-robustness.md#overload), and `/health` reports the delay.
