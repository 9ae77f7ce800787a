# The manual let restored voters be trusted one at a time

- State: fixed
- Found by: an independent model tester
- Test: `RestoredMajorityTest.bareTrustedMajorityKeepsNewestBackup`, which follows the corrected procedure

## Symptom

After such starts, a plain start of all made two of three voters lost, and no leader was elected.

## Cause

Trust lasts for one start, and overrides only the stamps of peers that run at the same time.

## Fix

The manual requires the trusted voters to run together until they have a leader. The code is unchanged: a saved trust would return with every copy of the disk.
