# Idle coordinators used up PostgreSQL's connections while a standby was absent

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `PostgresLedgerCheck.opensNoSessionOnServerThatCannotCommit`

## Symptom

Each coordinator left one session every 8.5 seconds.

## Cause

A backend that waits for a lock or a standby does not notice that its client has timed out.

## Fix

The [commit probe](former-primary-answers-reads.md) admits no new connection during the outage, and at most one probe waits.
A `lock_timeout` for every session was rejected: only a socket timeout moves a coordinator away from a deposed primary.
