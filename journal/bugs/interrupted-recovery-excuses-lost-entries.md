# A gap in an interrupted recovery excused the loss of uncommitted entries

- State: fixed
- Found by: a benchmark
- Test: `SingleGapTest.keepsPromisesAcrossAnInterruptedRecovery`

## Symptom

A recovery lacked one storage call in the trace, and stopped on a full disk. The next recovery lacked acknowledged entries, and `validate` passed.

## Cause

A gap in a recovery without a recorded end released the node from every uncommitted entry, whatever its length.

## Fix

One event cannot both end a recovery and truncate the log, so it releases nothing unless a claim follows.
After a longer gap the loss is undecided, as after a gap of a serving node, unless the trace shows a leader that lacks the entry.
