# A muted finding hid a probe's other violation

- State: fixed
- Found by: an independent tester
- Test: `ViolationReviewTest.confirmsEveryViolationOfOneSymptom`

## Symptom

A library with two bugs of one symptom, one of them muted, exited with 4, although a probe had found the other.

## Cause

A run deferred further violations of a symptom that it already had, and that same symptom then cleared them.

## Fix

A run confirms all its probes' violations, which can delay its first report.

[One deferral](symptom-clears-deferred-lost-entry.md) remains: a lost entry that the whole cluster does not lose after the same crash.
That run shows no bug.
