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

Recovery rewrites nothing that a record in the torn tail proves synced. It saves that proof in the acknowledged index before
the cut, since a killed process may leave the cut unsynced.

The first fix synced the cut before every rewrite. That was safe, but a library that acknowledges before its sync then lost its
entries in the rewrite, and the reports blamed recovery.

The first test did not fail without the fix: with one seed and a burst of five, no intact record survived behind the tear.
