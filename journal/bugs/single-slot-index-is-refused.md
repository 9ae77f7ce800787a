# An `acknowledged-index` with one slot stopped the node

- State: fixed
- Found by: a code review
- Test: `LastBatchRecoveryTest.enforcesAndConvertsIndexOfVersion1`

## Symptom

A directory of an earlier build of 0.4.0 started only with `StartMode.RESTORED`.

## Cause

The second slot changed the size of the file but not its version, so the old file counted as damaged.

## Fix

The file with two slots has version 2. Recovery enforces a file of version 1, and then replaces it.
