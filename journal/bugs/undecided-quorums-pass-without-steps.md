# Without `step`, the quorums of `by_coordinator` and `half_of_even` were not checked

- State: fixed
- Found by: an independent model tester
- Test: `UnorderedQuorumTest`

## Symptom

A leader without any vote passed, as did a commit by half of the voters during an inherited change.

## Cause

Appointments were checked only in a complete trace. A change counted as pending only in the term that made it.

## Fix

An appointment needs a coordinator that can have held a majority, by the voters' own events. An inherited change is pending if
every earlier leader is known to have ended below it.
