# A process that is restored with its memory stays confirmed

- State: limit
- Found by: a code review
- Test: `UndetectableRollbackTest.memoryImageLosesCommittedEntryBecauseOfOpenBug`

## Symptom

A voter that is restored from a snapshot of a running virtual machine counts in a bare majority with its old log. With a voter
that lagged, it can elect a leader that lacks committed entries.

## Cause

The protection against old disks begins at a start, and this process does not start.

## Fix

None exists in the protocol. The restored process has the state of one that was only paused. If the third voter is unreachable,
the other two exchange the same messages in both cases. After a pause they must serve, since a minority is down. Waiting for the
larger quorum in every election would end all fault tolerance of three voters.

The node does become lost if it meets the leader that saw its later acknowledgements, or a peer that knows a later start.
Comparing the wall clock with the monotonic clock is a race, because the node can vote before its clock is corrected. Restore the
disk only, or restart the process before its network is connected.
