# The default campaign lacked the schedules of three upstream bugs

- State: fixed
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: `FocusedRunTest.racesQueueSeparateWritesOnAStalledNode`, `FocusedRunTest.racesReconnectADeposedLeaderBeforeItsFollowers`, `FocusedRunTest.racesFailASecondNodeDuringAnElection`

## Symptom

Campaigns of half a CPU hour missed SOFAJRaft #764, KAFKA-18723 and jgroups-raft #259.

## Cause

| Bug | Needs | The generator |
|---|---|---|
| #764 | More separate writes than a stalled node's queue holds | Sent bursts during a stall, which the library batches |
| KAFKA-18723 | A follower that hears only a leader which is being deposed | Deposed a leader with `elect`, which cuts it off from every follower |
| #259 | A second failure during the election after a leader's failure, and no event after it | Went on with further elections and restarts, which repair the stall |

## Fix

Races have three more activities. These are default campaigns without probes.

| Activity | Release | Result |
|---|---|---|
| Backlog | SOFAJRaft 1.3.9 | First in run 82, and in 35 of 1,223 |
| Deposition | Kafka 4.0.0 | First in run 2,458, and in 3 of 3,297. It needs five voters and a delayed send |
| Failover | jgroups-raft 1.0.12 | Two stalls of 938 runs pass with upstream's fix. Without this activity, none of 655 did |

A first deposition sent one burst and then healed the leader, and never showed the bug in 200 runs. With a write to the old leader every few heartbeats,
a tenth of the runs of that script did.
