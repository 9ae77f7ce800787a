# The upgrade to 0.4.0 accepts another cluster's node directory

- State: open
- Found by: a code review
- Test: `known-bugs/foreign-directory-without-cluster-id-joins/repro`

## Symptom

As in [node-directory-of-another-cluster-joins](node-directory-of-another-cluster-joins.md), if the directory is in place at the node's first start
on 0.4.0 on that machine, and `--restored` is not given.

## Cause

Nothing in such a directory names its cluster, and the directories of earlier releases must open.

## Fix

Restored directories are [quarantined](foreign-backup-without-cluster-id-joins.md). That cannot extend to an upgrade, in which no node has an id.

The peers cannot decide it either. They remember one storage id of the node, and its own directory has another if it restarted while they were down.
Indexes and terms can match. States can be compared only at the same index, which a peer that has compacted its log may no longer have.
