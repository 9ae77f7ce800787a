# The promotion of an unreachable node excuses the stall that it causes

- State: fixed
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `VoterChangeProgressIT.reportsPromotionBeforeCatchUp`

## Symptom

The mutant `voter-promoted-before-catch-up` passes the default campaign. A script with its trigger is only inconclusive.

## Cause

`MajorityCheck` requires progress only while the connected nodes are a quorum in every running node's configuration. The
mutant's joint configuration ends that.

## Fix

A target may declare `CATCH_UP_BEFORE_PROMOTION`. `PromotionCheck` then requires that a new voter has held, on any of its disks, the entries that the
leader had committed at its first request for that node. `legal/voter-promoted-at-commit-index` does no more than that, and passes.

Judging `settle_majority` by the configuration before the change was rejected. Raft permits a promotion without a catch-up, as MicroRaft
does, and a new voter may also fail just after its catch-up.
