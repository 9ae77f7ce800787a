# Events after `failed` were counted and never checked

- State: fixed
- Found by: an independent model tester
- Test: `IncarnationEndTest.checksEventsAfterTheRecordedEnd`

## Symptom

A node outlived an exception. Its later unsafe commit passed, and its later correct recovery was rejected.

## Cause

Every failure marked the node as down, and the events of such a node were skipped.

## Fix

A further event resumes the incarnation, with its leadership. Without an order, only a stop ends it, so a lost tail may follow an
exception.
