# During an outage, SIGTERM can end a worker with status 143

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorFaultIT.workerExitsWithZeroWhileItsExchangeIsPending`

## Symptom

About one worker in four exited with 143, which systemd counts as a failure.

## Cause

The status was 0 only if the last requests ended within 23 s.

## Fix

It is 0 at that deadline too. The spool keeps unsent results, and the leases expire.
