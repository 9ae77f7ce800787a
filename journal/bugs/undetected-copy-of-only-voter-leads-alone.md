# A volume snapshot of a former only voter leads alone

- State: open
- Found by: an independent model tester
- Test: `KnownBugCheck.oldCopyOfFormerOnlyVoterDoesNotLead`

## Symptom

A former only voter is restored without `--restored`, leads alone, and lacks acknowledged writes.
It takes a volume snapshot, a copy from before the first start on 0.4.0, or the embedded library.

## Cause

Such a directory has no marker, or one that still matches.

## Fix

None exists while a group of one can grow.
