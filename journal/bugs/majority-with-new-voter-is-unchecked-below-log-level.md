# Below claim level LOG, a majority that needs a new voter is not checked

- State: fixed
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: `MajorityAfterChangeIT`

## Symptom

After a completed change from A,B,C to A,B,D, `settle_majority` without A required nothing of Ratis, SOFAJRaft or jgroups-raft.

## Cause

A log at those levels may hold any requested configuration, so the connected nodes had to be a quorum of every set that was ever requested.

## Fix

Once the latest request is saved, and no earlier one can have caused that configuration, the earlier sets are forgotten. The configuration that each running node reports must still have a quorum.
