# An echo of an earlier disk made a confirmed node lost

- State: fixed
- Found by: an independent model tester
- Test: `LostVoterTest.echoOfEarlierDiskDoesNotMakeConfirmedNodeLost`

## Symptom

Two former voters were added again with empty disks. Both were confirmed, entered the joint configuration, and became lost. The
group stopped with all nodes up.

## Cause

A new disk raised its stamp only above the echoes that it had seen. Another peer remembered a higher stamp of the old disk, and
its echo passed for the proof of a second rollback.

## Fix

Each confirmation raises the stamp to 2^62 + 2^16 × the commit index. A confirmation needs an entry that was created after the
start, so that index grows from each disk of a node to the next. This replaces the special case for an only voter. It costs one
hard-state write after each start.

| Other option | Why not |
|---|---|
| Ignore the echo | That peer rejects the node for ever |
| Derive the stamp from the term | Two replacements in one term are not ordered |
| A confirmed node overtakes any echo | An old process that resumes beside its replacement would stay confirmed |

A false `LOST` remains possible after 65,536 hard-state writes without a commit, or after a trusted start has lowered the commit
index. It costs [no safety](stale-echo-loses-committed-write.md).
