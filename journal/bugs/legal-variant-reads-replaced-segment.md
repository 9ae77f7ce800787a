# A legal variant sent a replaced entry

- State: fixed
- Found by: the generator of [divergent histories](../deep-search.md), in a campaign on `mutants/legal`
- Test: `LegalVariantIT.logWithAGapSendsNoReplacedEntry`

## Symptom

`legal/log-gap-covered-by-snapshot` broke `log-mismatch` in three runs. The checker was right, and the bundled library passes the first of them.

## Cause

The variant leaves old segments on disk at an install. A deposed leader's segment reached past the snapshot. When that node led again, it read
an entry from the first segment that had its index, and so sent one that the snapshot had replaced.

## Fix

The variant reads from the last segment that starts at or before the index.
