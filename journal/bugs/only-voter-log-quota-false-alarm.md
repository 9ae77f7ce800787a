# An only voter with a log quota got `no-progress`

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.acceptsOnlyVoterWithLogQuota`

## Symptom

`legal/retained-log-quota` got `no-progress` with one voter, `retained_entries: 2`, `snapshot.interval: 1` and two writes of 3 MiB.

## Cause

[An earlier fix](only-voter-refuses-large-command-passes.md) compares an only voter with its next incarnation.
That incarnation appends an entry and takes a snapshot, which removes the large entry that the first one still retained.

## Fix

The check first [writes past the retention](log-quota-still-gets-no-progress.md), so neither incarnation retains the large entry.
