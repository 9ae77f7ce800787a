# Another cluster's node directory from before 0.4.0 is accepted

- State: open
- Found by: a code review
- Test: `known-bugs/foreign-directory-without-cluster-id-joins/repro`

## Symptom

As in [node-directory-of-another-cluster-joins](node-directory-of-another-cluster-joins.md), for a directory without `cluster-id`.

## Cause

Nothing in such a directory names its cluster, and the directories of earlier releases must open.

## Fix

No local check can decide it. Comparing the node's entries and state with the leader's could, but needs a change of the library's protocol,
which was not tried. Discarding such a directory is unsound, because it may be the last intact one.
