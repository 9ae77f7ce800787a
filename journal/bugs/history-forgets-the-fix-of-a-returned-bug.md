# The history forgot the fix of a bug that returned

- State: fixed
- Found by: an independent model tester
- Test: `HistoryTest`

## Symptom

The campaign called a returned bug new, and `/findings` called it ongoing. With a local baseline, a fleet's first night had the reverse.

## Cause

An occurrence erased the night of the fix, and a fleet's history knew nothing of the baseline's.

## Fix

The history keeps the last fix, and a finding is new on its first night after that. An occurrence carries the first night that the baseline has.
