# Rules that wait for a promise

## The problem

Several planted bugs passed every campaign although a script triggered them: a dropped learner, an early snapshot acknowledgement, snapshots
that installs leave, and files that a stop leaves open. Each is legal for some correct library, so a rule for all targets would be a false alarm.

A study then planted twelve bugs from public reports in release 0.4.0, and the default campaign missed four in 300 CPU seconds each. Three
concern this entry: a snapshot source that fails midway, work after a completed stop, and a leak that begins with latent damage.

## The design

A target declares a promise, a rule enforces it, and the report lists an undeclared one as [unchecked](rule-coverage.md).

| Promise | Chosen | Rejected |
|---|---|---|
| Members stay | A node is exempt for good once any request could remove it | Matching each configuration with a request. A request may take effect late, or be rolled back |
| A snapshot request is durable | The claim `snapshot_acknowledged`, checked at each recovery and probe | Reporting `log_durable`, which an intact log satisfies |
| Files are bounded | A count and a size for each pattern, compared on an idle member | A smaller allowance in fault cycles, which had caused false alarms |
| A stop ends all work | The process lingers, in the phase `stop` | A second process beside the restarted one. It would share the node's static fields |

The wait for a file limit writes nothing. The usual wait for deferred work does, and the snapshot that follows would delete the evidence.

An exception in a lingering process only ends it, since a stopped library may reject a call. The snapshot rule is off under the disk model
`corrupt`, since a library may fall back on an older snapshot.

## What each library promises

Each candidate was tried. A declaration stays only where the library's documentation or source shows that promise.
The withdrawn ones may be real defects; none was reproduced outside the simulator.

| Target | Declares | Tried and withdrawn |
|---|---|---|
| `raft` | All | |
| MicroRaft | `KEEPS_MEMBERS`, `DURABLE_SNAPSHOT_REQUESTS`, `STOP_ENDS_WORK` | |
| Ratis | | `STOP_CLOSES_FILES`: scripts passed, but in 2 of 31 generated runs `raft-meta` was open after `close`. `STOP_ENDS_WORK`: 8 of 8 runs sent a message after `close`. Whether the server or its simulated transport answers was not examined |
| SOFAJRaft | `DURABLE_SNAPSHOT_REQUESTS` | `STOP_ENDS_WORK`: 14 of 151 runs sent a message after `join`. One snapshot on disk: see below |
| Kafka | | `STOP_CLOSES_FILES`: in 8 of 8 runs a deleted snapshot stayed open, for the scheduler to close later |
| jgroups-raft | | `STOP_ENDS_WORK`: scripts passed, but 2 of 56 generated runs wrote `metadata.raft` after `close` |

A second reading of the sources found no documented promise among these. SOFAJRaft comes closest: `join` waits "until the node is
successfully stopped". Its message was reproduced in 6 of 62 runs, with `NodeRequestProcessor.processRequest` as the first suspect. That method belongs to the RPC
server, which outlives a node and answers "Peer id not found", so it is probably no defect. The cases of Ratis and jgroups-raft did not recur in
12 and 24 runs, and remain unexplained.

SOFAJRaft means to keep one snapshot, but does not document it. That limit found its known leak of each installed snapshot in 45 of 151 runs,
with six steps and no cycle. It would also fail every script with an install, so it is not declared; a fault cycle still reports the leak.
The snapshot rule found its known defect of a failed listing, in 3 of those runs.

## New triggers

- The state machine fails at any of seven calls. A snapshot or an install often follows the armed fault.
- Half of the idle periods are a disk stall of 96 to 1,536 heartbeat intervals. Shorter heartbeats were the first idea, but virtual time is free.
- Under `corrupt`, a cycle of plain writes follows damage to running nodes.
- A failed minority sometimes keeps its links to learners. `step-down-check-counts-learners` needs that, and was missed in 1,618 runs without it.

800 runs of the default campaign took 47.5 CPU seconds, 46.8 without idle periods, and 43.8 in release 0.4.0. That is one run each, on a busy machine.

## Detection

All 78 trials found their mutant within 600 CPU seconds. The seeds were new, but the triggers above were written with sight of these mutants, so this is no
blind score. The machine was overloaded, with a load average near 100 on 32 cores.

    benchmarks/detection mutants/reported-5/*.patch mutants/kinds/{failed-snapshot-source-published,promotion-not-evaluated-after-install}.patch \
      --variants recovered-state --seeds 3 --first-seed 9201 --cap 600

| Mutant | CPU seconds, with shrinking |
|---|---|
| `install-never-deletes-older-snapshots` | 10, 15, 11 |
| `voter-removal-drops-learners` | 10, 9, 11 |
| `voter-promoted-before-catch-up` | 7, 7, 7 |
| `pending-byte-count-leaks` | 71, 59, 62 |
| `step-down-check-counts-learners` | 67, 64, 65 |
| `failed-snapshot-source-published` | 9, 51, 12 |
| `promotion-not-evaluated-after-install` | 16, 246, 96 |
| The other 19 of `reported-5` | 4 to 27 |

With one earlier seed, 8101: `stop-leaves-files-open` 6, `timers-survive-stop` 6, `learner-request-demotes-voter` 9, `held-message-overflow-sent` 11
and `damaged-segment-stops-compaction` 73. The last is hardly better than the study's 87 and 98 for its own, different leak.

The good library passed 12,487 runs of two seeds. Of the 20 legal variants that were tried with 200 runs each, two left an asynchronous channel open at a
completed stop. That contradicts `RaftNode.stopNode`, so they now close it, and pass.
