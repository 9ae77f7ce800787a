# One rule for a leader that stalls

Heartbeats depend on neither the disk nor the state machine, and the followers can commit without the leader's copy.
So a leader that serves no backup, upload or read can keep its term for ever.

## Decision

`StallDetector` holds the only rule. A leader transfers its leadership once a resource has had work and finished none for its timeout.
The resources are the three executors, and whatever the host reports with `RaftNode.reportStall`.

| Choice | Reason |
|---|---|
| The timeout starts at ten election timeouts, and doubles with each transfer | A node cannot tell a blocked resource from one that is slow everywhere. With an operation of duration D, each node transfers about log2(D / timeout) times |
| The snapshot executor gets six times as long, and a snapshot is synced every 64 MiB | With one timeout and one sync, a backup's own snapshot looked like a stall. Each attempt then caused an election, and failed |
| A stall's duration includes earlier terms | A blocked node that is elected again exceeds its doubled timeout soon, or at once |
| The timeout is reset after 100 first timeouts of leading without a stall | Time as a follower proves nothing, and would let the nodes take turns for ever |
| A transfer that ordered no election doubles nothing | It cost no term |
| A transfer fails the pending backups | They would wait for the stalled disk, although the successor can serve them |

It replaces three rules: for a blocked state machine, for a read that a peer needs, and the server's for a slow snapshot.
A leader still steps down when twice `maxBacklogBytes` of its log is unwritten, since that bounds its memory.

## Cost

After a slow period, a real block is noticed later, until the reset. A leader with no confirmed voter in contact has no successor, and stays.
