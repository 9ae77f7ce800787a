# A violation at a recovery without `crashed` became a pass

- State: fixed
- Found by: an independent model tester
- Test: `IncarnationEndTest.passesNoViolationAtARecoveryWithoutACrashRecord`

## Symptom

With contiguous steps, a node recovered the commit index of an unsaved entry, and the trace passed.

## Cause

The violation counted as evidence of missing events, and the result without an order replaced it.

## Fix

The discarded violation is an undecided reason. Reporting it as a violation would be a false alarm for a recorder that numbers
only the events which it kept. The cost: a correct trace of such a recorder is inconclusive, unless a peer received a message from
the lost tail.

The violation stands where no such tail explains it: an unsaved commit if no node that may have led lost a tail, and a lost
acknowledged entry if no later term has a log that may lack it.
