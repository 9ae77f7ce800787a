# A file copy of a running 0.3.0 store was trusted

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The restored store was ready, with none of 100 acknowledged rows.

## Cause

The check for copies ran only if `crashpoint.identity` existed, which 0.3.0 never wrote.

## Fix

Without that file, a directory is suspect if its server was not shut down and its file times show a copy.
A copy that spans an orderly stop [remains trusted](earlier-store-copy-across-shutdown-is-trusted.md).
