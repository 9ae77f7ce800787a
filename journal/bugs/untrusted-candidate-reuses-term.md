# A lagging node reused a term after the restore of a majority

- State: fixed
- Found by: a code review
- Test: None; the code is [deleted](../restore.md)

## Symptom

An untrusted node that won the first election led a term that the lost branch could have used.

## Cause

Only a trusted candidate skipped those terms.

## Fix

A trusted node that has known no leader skips them too when it is asked for a vote. That costs one more election.

The first fix measured the skip from the term of the backup. After a second restore of that backup, the candidate was already beyond it.
The skip now starts from the candidate's term.
