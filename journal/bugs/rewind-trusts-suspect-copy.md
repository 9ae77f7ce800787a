# A rewind made a suspect store copy trusted

- State: fixed
- Found by: a code review
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A suspect former primary started while the third member was away. It was rewound, and was then neither suspect nor replaced.
So a copy whose tables lack commits could become the primary.

## Cause

`pg_rewind` deletes the files that its source lacks, `crashpoint.suspect` included. It copies only the table blocks that the diverged log changed.

## Fix

`check-rewind` saves the marker beside the directory, and `check-data-directory` restores it before the server starts.
Refusing the rewind was rejected, because two members would then commit nothing.
