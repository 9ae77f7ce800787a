# Three ways to store an exception still showed the checker's frames

- State: fixed
- Found by: an independent model tester
- Test: `ThreadStackTest` with `printThroughSuper`, `serializeWithReplacement` and `formatLogRecord`

## Symptom

A violation became an error, because a write's length differed between the search and the replay.

## Cause

The filter missed `super.printStackTrace`, a subclass's own `replaceObject`, and the JDK's log formatters.

## Fix

Each is redirected. Filtering an exception once, where it is created, would cover every reader, but the report needs the real frames.
