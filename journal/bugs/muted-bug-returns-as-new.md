# A muted bug returns under another signature

- State: open
- Found by: a benchmark
- Test: `SignatureIT.oneBugHasOneSignature`

## Symptom

A new seed, a renamed method or an added anonymous class makes a muted bug fail the gate as `new`.

## Cause

One bug can show at several files and calls. A signature also names methods, and for an exception the number of an anonymous
class.

## Fix

None; the test is expected to fail. A coarser signature [hides a second bug](mute-hides-second-bug.md) more often, which is the
worse error, and any change invalidates stored mutes. That includes dropping the numbers of anonymous classes. A `*` in the mute
covers these cases.
