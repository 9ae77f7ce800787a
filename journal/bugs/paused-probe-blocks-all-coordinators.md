# A coordinator that paused in its commit probe blocked all others

- State: fixed
- Found by: an independent model tester
- Test: `PostgresLedgerCheck.connectsWhileCoordinatorIsPausedInItsProbe`

## Symptom

The store was ready, but one coordinator answered 503 for as long as the other was paused.

## Cause

Each new connection takes a lock for its probe, and committed in a second round trip. The paused client's session kept the lock.
Aborting that session needs a connection too.

## Fix

The probe is one statement in autocommit mode, so the server releases the lock without its client.
