# A saved snapshot was not checked if its node had no capture

- State: fixed
- Found by: a code review
- Test: `SnapshotContentTest.requiresACaptureUnlessTheStateWasInstalled`

## Symptom

A node saved a snapshot of a state that it never captured, and passed.

## Cause

A node without captures was taken for one whose recorder omits them.

## Fix

That holds only if no node records a capture, or the node loaded that state. A trace without any capture still passes: it holds no
data to compare until a restore.
