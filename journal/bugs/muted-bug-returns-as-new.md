# A muted bug returns under another signature

- State: limit
- Found by: a benchmark
- Test: `SignatureIT.oneBugHasOneSignature`

## Symptom

A new seed, a renamed method or an added anonymous class makes a muted bug fail the gate as `new`.

## Cause

One bug can show at several files and calls. A signature also names methods, and for an exception the number of an anonymous
class.

## Fix

None can exist. Two bugs can produce the same run, and one bug can produce different runs, so no function of a run identifies a bug.
A mute therefore gives exit status 4, never a pass. Only a build with the fix can pass. The test shows the limit as an expected failure.

A coarser signature [hides a second bug](mute-hides-second-bug.md) more often, which is the
worse error, and any change invalidates stored mutes. That includes dropping the numbers of anonymous classes. A `*` in the mute
covers these cases.
