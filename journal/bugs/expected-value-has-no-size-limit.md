# `?expected=` accepts four times the value limit

- State: fixed
- Found by: an independent model tester
- Test: `HttpApiIT.refusesAmbiguousTargetsAndOversizedExpectedValue`

## Symptom

Commands of 315 KB were replicated, and exhausted the heap of an empty store.

## Cause

Only the request line was limited.

## Fix

An expected value over 65,536 bytes gets 413.
