# Exceptions whose message is an error code shared one signature

- State: fixed
- Found by: a search for [the cause of a missed bug](upstream-bugs-are-missed.md)
- Test: `FailureClassifierTest.reasonsWithOneErrorCodeHaveDifferentSites`

## Symptom

On SOFAJRaft, a node that stopped at a full queue (#764) and one that stopped at a failed log operation were one finding, so a mute of either hid the other.

## Cause

A signature has the first plain words of the exception's message. `RaftException` has only an error type there, and its reason in `toString`.

## Fix

If the message has no plain word, those of `toString` count. Only an exception that overrides `toString` gets another signature.
