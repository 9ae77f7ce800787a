# Two cut lines at the end of a trace file were refused

- State: fixed
- Found by: an independent model tester
- Test: `TraceDirectoryTest.skipsSeveralCutLinesAtTheEndOfAFile`, `TraceDirectoryTest.skipsBinaryLinesThatAreCutAtAnyByteAndPaddedWithZeros`

## Symptom

A node is killed in a line, and its next incarnation in its first line. `validate` exits with 2.

## Cause

The end of a file allowed one cut line for each node.

## Fix

It also allows further lines that parse as the start of a record. Allowing any line would skip a damaged end of a binary file. The
first fix missed binary lines that are cut inside a list or text, or padded with zeros.
