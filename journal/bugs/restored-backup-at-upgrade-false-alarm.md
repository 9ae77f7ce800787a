# `validate` blamed the server for a restored backup of 0.3.0

- State: fixed
- Found by: an independent server tester
- Test: `TraceRecorderTest.infersDiskOriginFromPositionOfVersion1`

## Symptom

A backup from a node's last incarnation is restored at the upgrade, without `--restored`. The data is right, but `validate`
reports `durable-entry-lost`.

## Cause

Version 1 of `incarnation` has no sequence, so the backup equals the current file, and the recorder claimed `retained`.

## Fix

A start on such a file records the origin `unknown`. The cost: a real loss at that one start is inconclusive, not a violation.

In 0.3.0, `TraceRecorderTest` expected `retained` for the file `1 4` beside a trace at incarnation 4. That was wrong: the live disk and
a backup from any moment of incarnation 4 both hold those bytes, so the input cannot show which one it is. The same row still requires
`retained` for version 2, and the start after the upgrade must be `retained` again.
