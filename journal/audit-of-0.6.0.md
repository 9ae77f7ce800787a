# An audit of the promises of release 0.6.0

**At commit 12a0f70a, no check of the audit failed. Open bugs break 13 of the 193 promises all the same, and one of those bugs is new.**

## Method

The promises are the statements of the project's goals and of the manual, changelog and help texts of 0.5.0. An independent model tester repeated an earlier tester's 76 jobs with the new seed 62213.
They test the unchanged programs: key-value clusters, embedded groups and fleets under load and faults, the checker's commands, upgrades, and the scripts of 30 fixed bugs. Separate checkers judged the clients' histories.
Each job ran once and finished, on 16 cores of one busy machine. No check was changed or repeated, but the earlier tester had corrected several after they failed. The jobs are not in this repository.

Which check exercises which promise, and which bug breaks which, is model-labelled. A partial result is often one example of one clause.

| Promises | By the audit's 408 checks | Counting open bugs |
|---|---|---|
| Held in every clause | 60 | 55 |
| Held in the part that was checked | 126 | 118 |
| Broke | 0 | 13 |
| Not covered | 7 | 7 |

Not covered: a night on 1,000 machines; the repetition of a probe's violation on the whole cluster; the significance of `explain`'s `needed`; the time limit of a merge check's comparisons;
the systemd units and Kubernetes manifests; an embedded group without a cluster id; and the import of a PostgreSQL store while 0.4.0 runs it.

| System | Requests | Injected faults |
|---|---|---|
| Key-value server | 109,095 | 103 |
| Embedded library | 42,689 | 120 |
| Fleet | 9,282 | 51 |

The jobs also counted 16,585 simulated runs. These figures omit the scripts of fixed bugs, and the last section. The faults include kills, pauses, partitions, power losses, and slow, emptied or older disks.

## Promises that open bugs break

The audit's checks of these passed, since they lack the triggers. Only the last bug was reproduced here. The other [open bugs](bugs/README.md) were judged to be outside the promises, or within their stated exceptions.

| Promises | Count | Bugs |
|---|---|---|
| An export holds every committed entry | 1 | [A copy of a running node of 0.5.0](bugs/export-of-old-running-copy-lacks-writes.md) |
| The deciding case, and each recovery, get the right answer for their data | 2 | [A lost empty entry](bugs/lost-empty-entry-is-answered-correct-below-log-level.md) |
| A sweep passes only if complete | 1 | [Code without probes](bugs/recovery-path-omits-code-without-probes.md) |
| `replay` and `--baseline` report a fix only on evidence | 2 | [A bug that depends on the JDK](bugs/jdk-dependent-bug-reads-as-fixed.md) |
| Traces are equal on every JDK, and a seed replays on any machine | 2 | [`java.version`](bugs/jdk-version-changes-the-trace.md), [copied properties](bugs/copied-properties-change-the-trace.md) |
| An exhausted budget is no violation, and a correct library is not blamed | 2 | [Deep recursion](bugs/deep-recursion-is-misjudged.md), [native memory](bugs/loop-in-native-memory-is-reported-as-endless.md), [chunks from memory](bugs/chunks-from-memory-have-no-known-size.md), [unlisted properties](bugs/updates-ignore-unlisted-properties.md) |
| A failed worker's tasks move, and a campaign ends at its time limit | 2 | [A lost worker](bugs/lost-worker-delays-verdict-or-fails-unstarted-run.md), [eight failing workers](bugs/workers-that-fail-in-one-campaign-make-errors.md) |
| Results and `campaign_digest` depend only on the inputs | 1 | [An adapter's static counter](bugs/adapter-counter-varies-a-sweep.md) |

## The last two fixes

- **[Lost disks after a restore](bugs/restored-cluster-loses-majority-of-disks.md) held.** Of 150 random scripts that replace half or more of a restored cluster's disks, 145 were refused for that reason.
  The other five asked for an old disk that did not exist. A campaign of 1,500 runs with `restore_percent` and `disk_rollback_percent` at 100 passed.
- **[The removal of probes from dependencies](bugs/dependency-counter-varies-a-sweep.md) held.** Three sweeps of `raft-server` had one digest, and so had three with a dependency's counter. A sweep caught a workload's two-crash bug with each of three seeds.
- **New bug: an adapter's or workload's shared static counter still varies a sweep with second crashes.** With `threads=none`, three equal sweeps of MicroRaft with such a workload had 1,772, 1,770 and 1,764 runs, and differing digests.
  A counter in an enum did the same on the Raft library. Every sweep passed. An earlier commit without probes in adapters had 1,761 runs and one digest, so this is a regression.

## Not tried

Several machines, five coordinators, `fleet up`, TLS off loopback, Raft's mutual TLS, a crash inside a real backup tool, PostgreSQL failover, and most scripts of earlier bugs. The fleet's history is small.
