# A trace was refused if a file held several nodes, or a node's files overlapped

- State: fixed
- Found by: an independent model tester
- Test: `TraceReadingTest.mergesTheFilesOfEachNode`

## Symptom

Exit status 2, although no number was repeated or missing.

## Cause

Files were sorted by their first record and concatenated.

## Fix

Each node's records are merged. That costs one more read, and a file of N nodes is read N times a pass. The reader also accepts
more rotation names, an empty `.gz` file, `1.0` as an integer, and one cut line for each restart.
