# `--against raft/` compared with the bundled target

- State: fixed
- Found by: an independent model tester
- Test: `GateIT.refusesBadInput`

## Symptom

A directory with a bundled target's name was ignored.

## Cause

The option was parsed as a path, which drops the slash, before the test for a separator.

## Fix

It is parsed as text.
