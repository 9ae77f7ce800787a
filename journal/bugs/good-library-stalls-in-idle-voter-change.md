# The bundled library fails the idle voter-change check in one of a million runs

- State: open
- Found by: `check --runs 1000000 --seed 50202` at commit 09154073
- Test: none yet; `./crashpoint replay journal/bugs/good-library-stalls-in-idle-voter-change.yaml` shows it

## Symptom

One run ends with `no-progress`: the requested voter change did not commit in an idle cluster. It replays. The other 999,999 runs passed.

## Cause

Not diagnosed. It is a false alarm of that check, or a stall of the library. The run has `catch_up_election_timeouts: 3`, as had an earlier
false alarm in which the leader rightly abandoned a slow catch-up.

## Fix

None.
