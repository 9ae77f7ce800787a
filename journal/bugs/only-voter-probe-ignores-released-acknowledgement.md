# A probe passes an only voter whose acknowledgement a later term has released

- State: fixed
- Found by: a review of the probes
- Test: `ReadBackBelowLogTest.laterHistoryBindsAnOnlyVoterIfAnEarlierLeaderCanCountItsAcknowledgement`

## Symptom

A node acknowledges an entry, receives a message of a later term, and recovers as the only voter with another entry at that index. The earlier leader saves the acknowledged one. The probe passed.

## Cause

[The exception for an only voter](only-voter-probe-hides-lost-entries.md) compared only the binding acknowledgement with the saved index. A message of a later term lowers that bound, but the earlier leader can still count it.

The exception also read the state of the whole node, which a host of several groups does not have. So it never applied there.

## Fix

The exception moved into the model, which applies it to each group, and only if nothing beyond the saved index may have been counted.
