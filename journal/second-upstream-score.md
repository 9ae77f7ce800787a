# The second score on bugs that upstream fixed

The adapters were built with sight of the 24 bugs in `benchmarks/version-pairs`, so finding those says little about unseen bugs.
A second list has 12 further upstream fixes. Each last release with the bug got one default campaign, on 4 threads and JDK 25,
and each campaign was scored once. All labels are model-labelled, and all controls are model-written.

The campaigns found **6 of the 12** new bugs, and **21 of the 24** known ones. The previous score of the known ones was 19, with
other budgets.

## The 12 new bugs

A bug counts if it causes the saved run of a finding. Candidates were read against upstream's diff, and replayed on a copy of
the release with a fix. The controls of #259, #280 and #306 log when their new branch runs, and were tried on every stall of their release
in which no write was saved. One of these 50 replays, for #280, exceeded a timeout of 100 s; its original run ends with an elected leader.

| Fix | Release | Runs | CPU seconds | Finding, and its runs | Control | Is the finding the bug's own? |
|---|---|---|---|---|---|---|
| RATIS-2116 | 3.1.0 | 1,062 | 1,689 | `no-progress-ee015cfbb4`, 1 | A flush when the worker is idle: the follower resumes, and another node stalls later | Yes, but it names the waiting append, not the flush |
| RATIS-2177 | 3.1.2 | 1,664 | 1,591 | `crash-window-409ea4749c`, 33 | One fix: passes | Yes, it names `PurgeLog.execute` |
| RATIS-2314 | 3.2.0 | 1,280 | 1,622 | `no-progress-d17aa4b727`, 32 | One fix: passes | Its stack is the deadlock. Its signature also occurs on releases 3.1.0 and 3.1.2 |
| RATIS-2661 | 3.3.0 | 510 | 1,684 | `crash-window-adb3153ee9`, 14 | Passes on 3.3.1; no control with one fix | Yes |
| SOFAJRaft #1049 | 1.3.14 | 3,163 | 1,638 | `stale-read-90ef1c9d94`, 90 | One fix: passes | Yes, its first suspect is `NodeImpl.init` |
| jgroups-raft #306 | 1.0.14 | 6,001 | 1,665 | `no-progress-e66b1d1b13`, 1 | One fix: passes | No: its signature names an incidental exception |

| Missed | Release | Runs | CPU seconds | Why |
|---|---|---|---|---|
| RATIS-2044 | 3.0.1 | 1,607 | 1,617 | No finding is an unanswered read. The adapter does not call `reportRequest`, so nothing requires each read to complete |
| KAFKA-18723 | 4.0.0 | 4,063 | 1,666 | The adapter copies a response's file range at once, so no truncation can precede the send |
| SOFAJRaft #764 | 1.3.9 | 1,943 | 1,664 | No finding has an overloaded queue, although some runs have queues of 32 entries. The cause is not established |
| jgroups-raft #254 | 1.0.12 | 8,035 | 1,672 | The faulty reset occurs in the run of the double vote, but that vote remains without it (J17) |
| jgroups-raft #259 | 1.0.12 | 8,035 | 1,672 | No stall is attributed to the listed bug in `ELECTION`. `no-progress-ea07503d03` passes with the same upstream issue's change to `ELECTION2`, which has another trigger |
| jgroups-raft #280 | 1.0.13 | 7,015 | 1,647 | No saved stall is attributed to a winner that left. Stalls without an election share one signature, which keeps one run |

No row repeats one of the 24. Two are not wholly blind: #254 is one of the unlocked steps of J17, and earlier campaigns had
shown failed restarts after a crash in a purge, the symptom of RATIS-2177. Without both, the score is 5 of 10. SOFAJRaft #1049
is the same mistake as Ratis's R36.

## Wrong guesses

- **#254 first looked found.** The campaign has a double vote, and it was gone once the reset of the vote was removed. But that fix
  changes the schedule from term 9 on, and the double vote is in term 26. A control that skips the reset only on that voter, from term 25 on,
  keeps the schedule, and the node still votes twice. Release 1.0.14, which has the fix, has the same finding.
- **#280 first looked found.** `no-progress-f847866150` passes on its control. The new branch runs once, for a leader that has not
  left, over two seconds before the merge after which the original run stalls. Only the schedule had changed.
- **#306 first looked missed.** The obvious candidate, "no node with the newest log campaigns", still stalls on the control. The bug
  is in a run that has a finding only because the deposed leader also threw. There the coordinator collects the votes of term 9, an
  announcement of an older term stops its voting thread, and no election follows.
- **RATIS-2116's control first looked ineffective**, because the replay still breaks `no-progress`. Both traces reach the follower's
  purge at the same step. The original never syncs again; the control syncs and continues, and the later stall is on another node.
  This control flushes when the worker's poll times out. Upstream flushes before the purge.

So a passing control does not prove a cause, and a failing one does not refute it. A control should leave the run unchanged until the
faulty step. `score` does not check that.

## The 24 known bugs

`benchmarks/version-pairs/score` ran with its patterns unchanged.

| Release | Runs | CPU seconds | Found | Missed |
|---|---|---|---|---|
| Ratis 2.4.1 | 114 | 1,612 | RATIS-1827, -1838, -1887 | |
| Ratis 3.0.1 | 1,607 | 1,617 | RATIS-2001, -2084 | |
| Ratis 3.1.0 | 1,062 | 1,689 | RATIS-2136 | |
| Ratis 3.1.1 | 1,912 | 1,617 | RATIS-2172, -2605 | RATIS-2274: its control removes no matching stall |
| Ratis 3.3.1 | 654 | 1,642 | RATIS-2645, -2647, -2761 | RATIS-2906: its control removes no matching loss |
| Kafka 4.4.0 | 5,697 | 1,642 | KAFKA-21629, -21753 | |
| SOFAJRaft 1.3.14 | 3,163 | 1,638 | #1108, #1188 | |
| SOFAJRaft 1.4.1 | 2,932 | 1,621 | #1283 | |
| jgroups-raft 1.0.10 | 5,828 | 1,665 | Members in a snapshot | |
| jgroups-raft 1.0.12 | 8,035 | 1,672 | Longest log; snapshot on the caller's thread | |
| jgroups-raft 1.1.6 | 4,800 | 1,616 | Vote not synced; term from entries | Compaction boundary: 646 runs share its signature, and the saved one still stalls on the control |

On the controls of RATIS-1827, KAFKA-21753 and the members in a snapshot, the replay breaks another rule, which `score` accepts.
The other eight credits with a control pass. A fix can shift the preemptions of a run, so the control of RATIS-2761 is weak.

## What limits the score

A signature keeps one run, and several bugs can share the signature of a stall. The compaction boundary and #280 may have occurred
in runs that were not saved; these campaigns cannot tell. Grouping also obscures findings: four of the six credited ones are listed
under another finding.

The campaigns also reported errors, which this score did not investigate.

| Campaign | Error |
|---|---|
| Ratis 3.1.0 | Run 150004 and the finding `mishandled-error-1c903b050b` did not replay to their trace digests |
| Ratis 2.4.1, 3.1.0, 3.1.1, 3.2.0 | Five runs outlasted the time limit, two of them on 3.1.0 |
| jgroups-raft 1.1.6 | Run 1450040 ended with `ArrayIndexOutOfBoundsException: Index 64 out of bounds for length 3` |
| jgroups-raft 1.0.10 | One run was inconclusive, because livelocks exhausted its work budget |
