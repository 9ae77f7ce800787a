# A volume snapshot of a former only voter leads alone

- State: fixed
- Found by: an independent model tester
- Test: `SmallGroupTest.changeFromOneOrToFewerThanThreeIsRejected`, `RecoveryTest.onlyVoterOfEarlierReleaseLeadsOnlyOnceItIsConfirmed`, `UpgradeCheck.smallGroupOpensAndOnlyPairGrows`

## Symptom

A former only voter is restored without `--restored`, leads alone, and lacks acknowledged writes.
It takes a volume snapshot, a copy from before the first start on 0.4.0, or the embedded library.

## Cause

Such a directory has no marker, or one that still matches.

## Fix

A group has [one voter for life](../restore.md#group-sizes), so there is no former only voter. Growing is a restore, and the copy then belongs
to another cluster.

A group that grew under an earlier release can still have such a copy. Each has a hard state of version 1 in which its node is the only voter, so no node starts on one.
The operator confirms a current one with `cluster adopt` or `NodeDirectories.assignClusterId`. The server's automatic assignment of 0.4.0's id does not count.
Starting it as lost was rejected: a healthy group of one would then wait for ever without an error.

## Cost

A group of one voter that comes from 0.4.0 or earlier needs that step.
