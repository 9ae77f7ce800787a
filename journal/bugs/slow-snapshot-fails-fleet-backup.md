# `fleet backup` fails on a healthy fleet whose snapshots sync slowly

- State: fixed
- Found by: an independent model tester
- Test: `StalledLeaderTest.slowSnapshotCausesNoElection`

## Symptom

A snapshot's sync took 35 s on every replica. Each attempt at a backup caused an election, and the command exited with 3. No release has this bug.

## Cause

The [rule for stalls](../stalled-leaders.md) took the backup's own snapshot for one after 8 s.

## Fix

A snapshot is synced every 64 MiB, so the duration of a sync no longer grows with the state. The snapshot executor also gets six times the timeout of the others.
`fleet backup` does not count a long attempt against its time for retries.

## Cost

A leader whose snapshot executor alone blocks keeps leading for sixty election timeouts.
