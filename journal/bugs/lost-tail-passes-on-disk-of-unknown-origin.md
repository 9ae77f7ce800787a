# A loss that only a peer's trace shows passed on a disk of unknown origin

- State: fixed
- Found by: a review of a test that accepted either verdict
- Test: `UnorderedValidatorTest.usesTheLeadersRecordOfAnAcknowledgementInALostTail`, `RestoreIT.volumeSnapshotCausesNoFalseAlarm`

## Symptom

A node lost acknowledged entries together with the tail of its trace. The leader's trace held the acknowledgements, but `validate` answered `partial-pass`.
The documented verdict is [inconclusive](volume-snapshot-with-trace-false-alarm.md). A server whose trace is beside its storage, which is the default, records that origin at every start.

## Cause

`LostTailRules` compared the peers' records only with recoveries from a disk that was known to be retained.

## Fix

It also compares each recovery with the promises since the last disk that is known to be replaced or rolled back. A promise that is broken only across a start of unknown origin is undecided.
