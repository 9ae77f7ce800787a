# Two power losses during recovery left a node unable to restart

- State: fixed
- Found by: a campaign of a million runs, in one run
- Test: `InterruptedRepairIT`

## Symptom

Every start ended with "the synced record is damaged", although only crashes had happened.

## Cause

A crash during a truncation left the acknowledged index below two synced batches. Recovery rewrote the last one in place,
and a power loss tore its first record. The next recovery rewrote the batch before it, and only then cut the torn one off.
A second power loss tore that rewrite, while an intact record of the last batch still proved that it had been synced.

## Fix

Recovery cuts and syncs before it rewrites. It syncs also if there is nothing to cut, since a killed process may have left
an unsynced cut. This costs one more sync in a recovery that has records to rewrite.

The first test did not fail without the fix: with one seed and a burst of five, no intact record survived behind the tear.
