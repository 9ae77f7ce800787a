# A snapshot captured during a recovery and saved after it was a violation

- State: fixed
- Found by: an independent model tester
- Test: `SnapshotContentTest.acceptsACaptureOfTheSameIncarnationsRecovery`

## Symptom

A correct trace was rejected with `index-disagrees-with-content`.

## Cause

The model discarded the captures of a recovery. That was harmless until the rule that a saved snapshot needs a capture was added.

## Fix

Captures are cleared at the start of an incarnation. A gap in a recovery may hide the capture of any state up to the recovered
one.
