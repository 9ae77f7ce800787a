# Two bugs with one observable mechanism are one finding

- State: limit
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: none; the builds with one fix are not committed

## Symptom

The score credited neither jgroups-raft #254 nor its compaction boundary, J20.

## Cause

Both occur, under the signature of another bug. Of 600 runs on release 1.1.6, 55 stalled with "appends are rejected". The fix of J20 changes 23
of them, and one then passes. Of seven runs on 1.0.12 with two votes or two leaders in a term, the fix of #254 changes three, and J17 or another bug still ends each.
A signature keeps one run, which is usually that of the more frequent bug.

## Fix

None exists. Such runs have the same rule, the same messages and no exception. Only a changed library tells their causes apart, and the checker has none.
The campaign fails either way, and reports the second bug once the first is fixed. A mute hides both until it expires. `runs.ndjson` has the seed of every such run.
