# `validate` blames a read after a restore whose event is in a gap

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.validateDoesNotBlameAReadAfterAnUnrecordedRestore`

## Symptom

A correct trace without its line `cluster_restored` got `stale-read`.

## Cause

The ordered pass kept each stale read as proven, whatever the gaps. A hidden restore of an older backup explains such a read.

## Fix

If any event implies a restore, only a violation before the first gap is proven.
