# A late stop that does not name its I/O error is reported

- State: not a bug
- Found by: an independent tester
- Test: `ExemptionTest.outlivedErrorExemptsNoOtherException`

## Symptom

A library that stops 25 election timeouts after an injected error, with a message of its own, gets `node-failed`.

## Cause

The node had synced and applied since the error. docs/rules.md then excuses only an exception that wraps or repeats it.

## Fix

None. Such a stop and an unrelated bug give the same events, so any rule that passes the first hides the second. The library can
attach the cause.

The tester's script expects a pass against that rule. The same stop passes after 9 election timeouts, within the grace period.
