# Two different outcomes of a rerun counted as duplicates

- State: fixed
- Found by: an independent model tester
- Test: `TaskDigestTest`

## Symptom

A straggler and its repetition can both report. If the first result called an earlier finding fixed and the second reproduced it, the ledger would answer
`DUPLICATE`, and the campaign could pass. So would a determinism check that failed only in the second result. I found this by reading; it needs a target that is not deterministic.

## Cause

The ledger compares digests, and every task but a search had the digest 0.

## Fix

The digest covers a rerun's status and the number of runs that differed. Shrinking and confirmation need none: their finding is reported, or is an error.
