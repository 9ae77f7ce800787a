# A mute hides a second bug with the same signature

- State: limit
- Found by: a benchmark
- Test: `SignatureIT.twoBugsHaveTwoSignatures`

## Symptom

The status is 4 in place of 1, in 2 of 20 measured pairs of bugs.

## Cause

A signature describes behaviour. Two missing syncs of one write behave alike.

## Fix

None can exist. Two bugs can produce the same run, and one bug can produce different runs, so no function of a run identifies a bug.
A mute therefore gives exit status 4, never a pass. Only a build with the fix can pass. The test shows the limit as an expected failure.

A run does not show whether two violations have one cause, and a finer signature makes [known
bugs return as new](muted-bug-returns-as-new.md) more often. A mute hides nothing beyond its signature: a muted finding catches no
canary, does not label its group, and does not end an incomplete campaign's resume log.
