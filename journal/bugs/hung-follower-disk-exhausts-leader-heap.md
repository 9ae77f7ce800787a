# A slow or hung follower exhausted the leader's heap

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest`

## Symptom

A follower's disk hung, or its link carried 4 MB/s. The healthy leader ended with `OutOfMemoryError` within a minute.

## Cause

The leader kept every entry after a snapshot that it was sending, for as long as the peer answered heartbeats. The other queues
were bounded in counts, not bytes.

## Fix

`maxBacklogBytes` bounds [each backlog](../../docs/raft-library.md#memory). A timeout alone misses the slow link. Dropping the
entries at the limit would send a large snapshot for ever. Refusing all proposals at the limit would stop writes for a whole
transfer. So proposals are paced by the peer's progress, and only a peer without progress loses its entries.

The cost: a member that stays a whole backlog behind slows the group's writes. If it hangs just then, writes are refused for up to
ten election timeouts.
