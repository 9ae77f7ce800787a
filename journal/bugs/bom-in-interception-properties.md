# A byte order mark made a key of `interception.properties` unknown

- State: fixed
- Found by: an independent model tester
- Test: `InterceptionPolicyTest.skipsAByteOrderMark`

## Symptom

With such a file, every command exited with 2 and named the first key as unknown.

## Cause

The file was decoded as ISO 8859-1.

## Fix

It is decoded as UTF-8 without the mark, as `environment.properties` is.
