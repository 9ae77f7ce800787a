# A volume snapshot of a former only voter leads alone

- State: fixed
- Found by: an independent model tester
- Test: `SmallGroupTest.changeFromOneOrToFewerThanThreeIsRejected`

## Symptom

A former only voter is restored without `--restored`, leads alone, and lacks acknowledged writes.
It takes a volume snapshot, a copy from before the first start on 0.4.0, or the embedded library.

## Cause

Such a directory has no marker, or one that still matches.

## Fix

A group has [one voter for life](../restore.md#group-sizes), so there is no former only voter. Growing is a restore, and the copy then belongs
to another cluster. A group that grew under an earlier release keeps the risk until it is restored once.
