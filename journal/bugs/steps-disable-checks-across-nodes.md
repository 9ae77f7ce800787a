# Adding `step` to a trace without `crashed` turned a violation into a pass

- State: fixed
- Found by: an independent model tester
- Test: `IncarnationEndTest.checksCommitsInOrderWithoutCrashRecords`

## Symptom

An unsafe commit, a vote that was never cast and a stale read passed with steps.

## Cause

A restart without `crashed` made the ordered pass incomplete. It deferred checks that only the unordered validator runs.

## Fix

With contiguous steps such a restart is a crash. If the trace shows that events are missing all the same, or a disk has an unknown
origin, the unordered validator runs too. A violation at the recovery after such a restart must hold there, since a recorder may
number only the events that it kept.
