# A hung or full disk on the primary stopped the store

- State: fixed
- Found by: an independent model tester who tried faults from public reports
- Test: `HealthTest.failsWhileLedgerReadsButCannotWrite`

## Symptom

Nothing committed and no standby took over, while `check-store-ready` and `/health` succeeded.

## Cause

Patroni and both checks only read.

## Fix

`monitor-member` commits a temporary table on the primary every three seconds. After 20 seconds without success it deletes the leader key,
which Patroni [cannot take again](paused-primary-erases-commits.md). Nothing is killed, since a process that waits for a disk may ignore signals.
The key is kept unless both standbys are confirmed: three full disks would otherwise leave no server to delete campaigns from.
`check-store-ready` makes the same commit, and `/health` needs a recent commit of the dispatcher.
