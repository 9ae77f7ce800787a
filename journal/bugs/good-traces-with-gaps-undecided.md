# Many good traces with gaps were inconclusive

- State: fixed
- Found by: a benchmark
- Test: `ClientReplyTest.findsASavedChangeBeforeAnEntryThatEveryNodeDropped`

## Symptom

Of 400 good traces, 77 were inconclusive with bursts of drops, and 109 with 30% dropped.

## Cause

An acknowledged voter change was looked up backward from the last saved entry. One entry that every node had dropped ended that
search.

## Fix

Saved configurations and snapshots are indexed by their voters. Those counts fell to 6 and 33. A trace that lacks a whole node
stays inconclusive by design.
