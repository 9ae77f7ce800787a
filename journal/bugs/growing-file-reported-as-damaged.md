# A file that grew while it was read was reported as damaged

- State: fixed
- Found by: an independent model tester
- Test: `TraceReadingTest.stopsAtTheFirstEndOfAGrowingFile`

## Symptom

`validate` refused an intact line of a live trace.

## Cause

The reader read again after the end of the file, and got the rest of a cut line.

## Fix

It remembers the end, and every pass reads the records of the first scan.
