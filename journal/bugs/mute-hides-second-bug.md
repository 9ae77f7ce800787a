# A mute hides a second bug with the same signature

- State: open
- Found by: a benchmark
- Test: `SignatureIT.twoBugsHaveTwoSignatures`

## Symptom

The status is 4 in place of 1, in 2 of 20 measured pairs of bugs.

## Cause

A signature describes behaviour. Two missing syncs of one write behave alike.

## Fix

None; the test is expected to fail. A run does not show whether two violations have one cause, and a finer signature makes [known
bugs return as new](muted-bug-returns-as-new.md) more often. A mute hides nothing beyond its signature: a muted finding catches no
canary, does not label its group, and does not end an incomplete campaign's resume log.
