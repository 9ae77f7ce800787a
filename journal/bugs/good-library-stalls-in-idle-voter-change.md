# The bundled library fails the idle voter-change check in one of a million runs

- State: fixed
- Found by: `check --runs 1000000 --seed 50202` at commit 09154073
- Test: `VoterChangeProgressIT.acceptsAbandonedCatchUpOfANodeThatLacksOnlyConfigurationEntries`

## Symptom

One run ended with `no-progress`: the requested voter change did not commit in an idle cluster. The other 999,999 runs passed.

## Cause

A false alarm. The new voter had every command, and lacked only configuration entries, which the leader had compacted. Its snapshot transfer
outlasted `catch_up_election_timeouts: 3`, so the leader rightly abandoned the change. Each attempt appended two entries, which caused a new snapshot and so
a new transfer. The check exempts an abandoned catch-up, but measured the lag in commands alone.

## Fix

A new voter also lags if its log ends before the leader's commit index. The check no longer samples that once, at the end, when a transfer may just have
ended too late. It requires the change only if the new voters had no lag for a whole election timeout.
