# Concatenating the files of a trace discarded its steps

- State: fixed
- Found by: an independent model tester
- Test: `TraceReadingTest.ordersConcatenatedFilesByStep`

## Symptom

A stale read passed when the files of the nodes were joined into one.

## Cause

The reader merged files by step, not the nodes of each file. At the first lower step, `validate` dropped the order and its
violations.

## Fix

The reader merges the nodes of each file. This costs one scan, and one read of a shared file for each of its nodes. A violation
before a repeated or absent step leaves the trace inconclusive.
