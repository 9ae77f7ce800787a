# `replay --trace-output` deleted a foreign file

- State: fixed
- Found by: an independent model tester
- Test: `ForeignTraceFileTest.keepsAFileWithoutALineFeed`

## Symptom

A `*.trace` file without a line feed disappeared.

## Cause

A file without a first record was taken for an earlier replay's.

## Fix

The directory is refused unless such a file is empty.
