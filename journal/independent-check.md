# Independent check

## Problem

The project's tests were written together with its code, and share its assumptions. Each check below
started from the documents, and drove the built command with throwaway scripts that share no code with
the model, on one loaded 32-core machine, over loopback. Explanations of causes are model-labelled.

## Seventh check: release 0.3.0 after its last fixes

A model that wrote none of the checked code, except the fix below, ran each check on 9aeed3be's change applied to d1bc3433, and again
with new seeds on a137cf89. Both passes overloaded six cores. The counts are their sums. No answer or verdict was wrong.

| Promise | Method | Result |
|---|---|---|
| Saved writes survive, reads are linearizable, and a refused write has no effect | The sixth check's clients, with a proxy on every link. 82 faults: kills, pauses, 36 partitions (8 in one direction), 42 voter changes, 22 unannounced old disks and 3 empty ones; some faults combine several. In 12, the node with that disk and a stale minority formed an isolated majority | 121,373 requests and 6,552 acknowledged writes: no violation or stall |
| Failures change no result of a campaign with `--runs` | `postgres-ha` with three workers: 4,000 runs of the good library and 1,600 of a mutant. 89 kills, pauses and SIGTERMs of workers, executors, coordinators, the client and the primary, and old disks, also with all members killed | In all four campaigns, the digest, `runs.ndjson` and the finding files equal one process's |
| Under a time limit, nothing is lost or counted twice | 54 such faults and an empty disk among them, in 4,150 runs of the good library and 1,107 of the mutant | In all eight campaigns, the workers' logs, the ledger's rows, `runs.ndjson` and the summary agree, and `fleet audit` is clean. No row was missing after 13 store faults |
| A run that hangs or exhausts its heap is an error whose seed replays it | Two libraries that do so in a recovery, locally (first pass) and on a fleet with SQLite | Exit 3. After the fix, every seed that was replayed failed in the same way. `fleet runs` reached the failure in 4 of 4 failed tasks |
| Findings replay exactly | Four mutants: JDK 17 with one thread against 25 with three and no class cache. Replays by file and seed, with a cold and a warm cache, while one jar path with one mtime held each library in turn | 8 of 8 campaigns and 80 of 80 replays are equal |
| A mute gives exit 4, and hides no second bug | 100 runs of one mutant, all findings muted, then 100 with a second bug; four of those with a baseline | 7 of 7 exit with 4, and 7 of 7 pairs with 1. An expired mute, or a baseline alone, gives 1. The second pass's fourth pair did not finish in time |
| A local campaign resumes | Three kills, other thread counts and JDKs, and a truncated resume log | The same digest and finding files, twice |

The checks can fail. With `--trust-disk` on the isolated stale majority, the history had 797 violations. An injected stale read, fork and
visible refused write were each reported, and so were a removed ledger row and a repeated result. On the good library, 8 of 8 findings passed with another digest.

### Defects

- Fixed in 9aeed3be: a run that failed inside a probe had a seed without the probed crash, which passed in a replay. Sending a seed for
  each probe would add dozens of messages to a run, so the watching thread sends it every 100 ms. The new test fails without the fix.
- Open: that seed still lacks a probe's second crash. On a fleet, a probe that exhausts the heap within 100 ms may report an earlier seed.
- Open: `fleet runs` exits with 0 when it prints a run with the verdict `error`.
- Not explained: with seed 9301, 100 small runs of `ack-before-log-sync` took 105 s instead of 26, with only the first compiler. One task
  had used 64 CPU seconds, and was reading snapshot padding.

A mistake of the check: Patroni detaches PostgreSQL, so the first script's kills missed it and replaced the disk of a running server. Those
faults are not counted. In the second pass, two store faults came before the first stored result.

Not checked: several machines, partitions of the fleet, power loss on real disks, clock jumps, full disks, full-size campaigns,
`validate`, rolling upgrades, and targets other than `raft`.

## Sixth check: release 0.3.0

A model that wrote none of the checked code compared the documented promises with what clients saw, using its own scripts on four
shared cores. It checked commit f0a0b484. The third service run and the third fleet campaign used d71acf16 with the fix below.

### The key-value service

Five processes served 12 clients, which incremented 40 counters (Zipf, exponent 1.3) by compare-and-set with unique values. The
history must have one value for each count, no visible refused write, and no answer older than one that had already returned. An
injected stale read fails that check. After each fault, the group had to serve again with all voters confirmed.

Three runs made 268,396 requests: 33,087 acknowledged writes, 65,667 reads with a value, and no violation or stall. Their 243 faults
were kills, pauses, restarts of all nodes, 85 voter changes (16 to one voter, 27 to two), 65 unannounced old disks and 17 empty ones.
On the first run's trace, `validate` reported `durable-entry-lost`, as documented for a rollback without `--restored`.

### The fleet

`fleet up` with SQLite and three workers; one worker for the two failing runs.

| Promise | Result |
|---|---|
| Failures change no result | 40 kills, pauses and SIGTERMs of workers, executors, the coordinator and the client, in campaigns of 4,000, 700 (a mutant) and 600 runs. Digest, `runs.ndjson` and finding files equal one process's |
| No result is lost or counted twice | `fleet audit` is clean for three campaigns with 1,027 tasks |
| `--attach` needs no file; `fleet runs` repeats a task | Equal output, also for a task of a series |
| A restored ledger stops the campaign | Exit 3; the same command then gives one process's digest |
| A run that exhausts 2,400 MiB, or never ends, is no pass under a time limit | Exit 3 with a seed, for both |
| The same command reports a campaign that ended with no client | Same campaign id |
| A local `check` resumes | Killed twice, with its resume log truncated: same digest |

### Earlier wrong verdicts

Eleven of the twelve cases gave the expected verdict. The oversized burst still exhausts 2,400 MiB when replayed, with exit 3; that it
is no longer generated was only read in `SizePlanner`. Two legal variants passed 1,000 runs each. Preallocated segments of 1 MiB passed
500 runs. Those of 4 MiB passed 60, at 6.7 CPU seconds a run, after a first campaign was stopped at 300 s.

### Defects

- Fixed: a failed task was reported with the id of its first run, beside the seed of the run in progress.
- Open: that seed lacks the faults that the search adds during the run. Both seeds that were replayed passed in the same heap.
  `fleet runs` refuses a failed task, so only repeating the campaign shows such a failure again.
- Open: 3 of 4,600 small runs exhaust a heap of 400 MiB, although a worker accepts less. Both campaigns ended with exit 3, and passed with 1,200 MiB.

Not checked: PostgreSQL, network partitions, power loss on real disks, clock jumps, full disks, mutes and baselines.

## Fifth check: the work budget, inherited ids and partitions

Everything ran on `925a6bb`. The service, the fleet and the exit statuses ran again on `153610b`, and the mutant pairs with the
change of `c4a9677`. The exit statuses, the scripted pair and 2,000 runs of the good library ran on `acc938d`. Later commits were not checked.

| Promise | Method | Result |
|---|---|---|
| A saved write survives any minority and one empty or older disk; reads are linearizable; a refused write has no effect | The fourth check's cluster, clients and seven faults, with a proxy on every link. New: the leader and a follower partitioned; the same in one direction; and the leader's older disk beside two stale voters, while the two current voters are partitioned. 20 faults in two runs | 37,950 calls and 4,165 acknowledged writes: none lost, stale, forked, out of order or applied after a refusal. The stale side acknowledged no write in 10 trials |
| A restart recovers the newest configuration | Two voter changes with a voter down, each followed by a restart of four voters | All 8 statuses had the new voters |
| No result is lost or counted twice | The fourth check's seven faults on `postgres-ha`, in 8,000 runs of the good library and in 4,000 of a mutant | No batch was missing after any of the four restores of an older disk. Both audits are clean |
| At a time limit, every stored result counts | A campaign of 70 s, in which a worker and a coordinator were killed | 2,838 runs in the ledger, the workers' logs and the summary; the audit is clean |
| A campaign is a function of its inputs; the good library raises no alarm | The two campaigns with a run count on JDK 17, against one process on JDK 25 | `runs.ndjson` equal byte for byte, with 0 and 207 violations |
| Findings replay exactly | 13 findings of `raft` in the fourth check's three ways, and one finding of each other target | 44 of 44 digests equal |
| A mute hides no second bug | Five pairs: 90 runs of one mutant, all findings muted, then 90 runs of both with another seed | With an empty output directory, 5 of 5 fail. **With the first campaign's directory, 4 of 5**: defect 2 |
| Exit statuses | 12 cases: a step that times out or livelocks, an unreached fault, no workload, a time limit, bad input, and a valid, expired or obsolete mute | All as documented |

The checks can fail. The history checker found 40 of 40 injected stale reads. After the last batch of the time-limited
campaign was deleted from the ledger, the audit reported its 3 runs as lost.

Not checked: several machines, power loss on real nodes, an empty disk in the store, `validate` and the rolling upgrade.

### Defects

1. **A generated run passed although a livelock had skipped its steps.** With a leader that answers each acknowledgement with a
   heartbeat, 4 of 15 passes had skipped steps; one executed 6 of 49. Since `153610b`, two of these pass with all their steps, one
   is a violation and one is inconclusive. None of 12,000 fresh runs of the good library skipped a step.
2. **A muted `self-vote-not-durable` hides a recovery that forgets votes for peers**, with `--baseline` or the same output directory.
   9 of 82 violating runs pass on the first build. But some variant of each makes the crashed node a candidate, which shows the known bug.
   With `steps: [{write: 1}, {crash: B}]`, 3 of 8 runs violate before the second bug, and 8 muted ones after it.
   Variants only excuse a shifted schedule, and here none is shifted: in all 31 runs that differ, the traces of both builds are
   equal up to the violating event. None of 1,607 violations after legal edits had such a prefix without the same violation on the first build.
   Since `c4a9677` such a run proves a new bug: all five pairs fail, and a third campaign with both ids muted passes.
   **Still open:** with `legal/leader-syncs-before-sending` in the same build, which shifts the schedules, the pair passes with 90 muted runs.

One pair also gave a new id to two runs of its muted bug. Of three muted mutants with only a legal edit, two fail: each reached a rare
further id of its bug, and in one the comparison also moved 4 runs to a new id, before `c4a9677` too. All are real violations.

Read, not run: a probe's lost entry that its replay refutes is deferred, and any run with that symptom clears it, also a muted one.

### Are the tests and rules changed since `82bf038` as strict?

| Test or rule | Change | Judgement |
|---|---|---|
| `AttributionIT`, masks | More crashes and snapshots, because the new generator first reaches one mutant in the 25th run, and the test has 24 | As strict: the assertions are unchanged, and 300 runs of the old workload give 13 masked runs and no inconclusive one |
| `AttributionIT`, ids after edits | Uses the output directory instead of `--baseline` | As strict: a new test asserts `ongoing` with a baseline |
| `.ci/real-writes` | Ignores lines without a quoted path | Every traced call but `fchmod` has one. Since narrowed to lines of unknown calls |
| The liveness bound | Counts all operations, not only bursts | Three mutants that stall violate in 33, 33 and 5 of 400 runs, before and after |
| New tests on the real threads of Ratis, SOFAJRaft and jgroups-raft | | No failure in 2,007 executions, at a load average of 80 |

## Fourth check: causes, mutes, focused runs and the replicated store

The fault runs, replays and mutant pairs ran on `b93947b`; the manual's commands on `b7b3038` and `b11fab5`.
Later commits were not checked.

| Promise | Method | Result |
|---|---|---|
| A saved write survives any minority and one empty or older disk; reads are linearizable; a refused write has no effect | Five voters and a spare, a snapshot every 400 entries, and 16 clients with puts, reads and compare-and-sets, about 40% on two keys. 20 faults in two runs, listed below | 41,026 calls and 5,176 acknowledged writes: none lost, stale, forked, out of order or applied after a refusal. No node exited by itself |
| A restart recovers the newest configuration | Three voter changes with a voter down, each followed by a restart of four voters | Writes resumed, and all 12 statuses had the new voters |
| `validate` judges real traces | Both runs | The run without a rollback passes. The other reports the unannounced rollbacks, as the manual says |
| No result is lost or counted twice | 12,000 runs on `postgres-ha` with two workers. Killed: a worker, a coordinator, all of both; SIGTERM to a worker; the primary killed; the primary killed and restored from an older copy; the same with all three members killed | None of the 497 and 791 batches that were read before a restore was missing after it. Every run id is stored once, and `fleet audit` is clean. The worker exited with 0 |
| A campaign is a function of its inputs; the good library raises no alarm | That campaign on JDK 17, against one process on JDK 25 | One digest, `runs.ndjson` equal byte for byte, all runs pass |
| Findings replay exactly | 25 findings of `raft`, three of them races: by file on JDK 17 with a Turkish locale and sequential identity hashes, and by file and seed on JDK 25 with an Arabic locale. One finding of each other target, found on 25 and replayed on 17 | 80 of 80 digests equal. Two seeds came from reruns of a baseline, and need the `config` that `summary.json` names |
| A mute or baseline hides no second bug | Six pairs: 200 runs of one mutant, all findings muted, then 200 runs of both with another seed | With `--baseline`, 6 of 6 fail with a new finding of the second bug. **Without it, the one pair tried passes**: defect 2 |
| What tested nothing is no pass | A step that times out; a swept node without a crash point; no fault and no workload; `faults` beside `steps`; `pre_vote: yes`; `segment_bytes: 4KiB` | Exit statuses 3, 3, 3, 2, 2 and 0 |

The service's faults: the leader and a follower killed, or paused; the voter change; and, beside two stale voters and unannounced,
an empty disk, a follower's older copy from an earlier term, the leader's older copy after a restart of all, and the leader's
older copy while the other two current voters are paused. The stale side never acknowledged a write.

The workers were paused during each restore of the store. Otherwise they would recompute a lost batch, and neither the
digest nor the audit would show the loss.

The check can fail. The history checker found 40 of 40 injected stale reads. On the release, the last service fault made the stale
side acknowledge 24 writes, and two nodes then stopped with `cannot truncate after 62 with commitIndex 116`.

Not checked: several machines, partitions and power loss on real nodes, an empty disk in the store, and the rolling upgrade.

### Defects

1. **An unsynced write that a rolled-back disk brought back was blamed on formatting.** The rollback's power loss cleared the
   record of unsynced writes, although the copy still held them. The finding got a second id, ending in `000000`, which covered no code.
   It is now attributed to its call.
2. **Without a baseline, a muted missing sync hid another one of the same write.** With `full-segment-not-synced-at-rollover`
   muted, a library that never syncs its log passed with 199 muted runs of 200. The id covered only the methods of the write's
   call site, and the second edit is in a method that they call. It now covers their classes and callers, like every other cause.
   The cost: without a baseline, any edit of those classes ends the mute.

One of the five other pairs also gave three new findings of the muted bug, each in one or two runs. They are real violations.

Wrong guess: that a file which sets the release's fault settings to 0, and now passes, was a wrong pass. Later kinds of fault
are on by default, and 50 of its 300 runs had a power loss. With those off too, it is incomplete.

### Are the tests changed since `861c188` as strict?

| Test | Change | Judgement |
|---|---|---|
| `PreemptionIT` | `cb74b93` switched focused runs off after the test failed | Weaker, and undone: the default campaign passes again, and names the preemption with 6 of 6 seeds. The run that failed had kept 41 switches; no fix of the shrinker was identified |
| `AttributionIT` | The test of two bugs with one symptom and one stack was deleted | Weaker, since its successors all use a baseline. It is restored, and passes |
| `AttributionIT`, `PlannerTest` | Focused runs are off | The assertions are unchanged, but no longer cover the default. The six pairs above used the default |
| `HandoverIT` | One bisection of a good build was removed | The moved scenario still asserts that |
| `ExitStatusIT`, `ImpliedSituationsTest` | Three voters | As strict: smaller groups are new, and ask for no install |
| `.ci/adapter-example` | `verify-target --runs 2` | Fewer determinism seeds, and one more adapter. Since restored to 20 runs |
| `LegalBehaviourTest`, `.ci/rolling-upgrade` | Moved | Every case remains, and the upgrade runs in `.ci/previous-release` |
| `ArchitectureIT`, `.ci/real-writes` | Fewer exemptions | Stricter |

## Third check: the fixes of wrong answers

It compares the release (`840aa14`) with `6192d32`. The last two cluster runs, the replaced tests and
the three fixes below ran on `0789941`. Later commits were not checked.

### The Raft service

Five voters ran over loopback with a snapshot every 700 entries. 16 HTTP clients sent puts, reads and
compare-and-sets to random nodes, 40% of them to two keys. Each of three runs had eight faults twice:

- the leader and a follower killed; the same paused; two restarted, and then two others killed;
- all killed, and four started; a voter change with one voter down, and then a restart of all;
- beside a stale minority, and unannounced: an empty disk, a follower's older copy, the leader's older copy.

| Promise | Result |
|---|---|
| An acknowledged write survives, also one empty or older disk; reads are linearizable; no index is used twice | 100,530 calls and 18,569 acknowledged writes: none lost, stale, forked or out of order |
| A refused write has no effect | None was ever read |
| Any minority may be down; a restart of all needs 4 of 5 | Writes resumed after every fault. In the first run, 30 writes took at most 1.3 s after two kills, and 2.4 s after a restart of all |
| A paused leader does not stall the followers' clients | In the one pause inspected, forwarded writes got 504 after 0.8 s and writes resumed after 1.0 s |
| A restart recovers the newest configuration | In the first run, the four voters reported it after both restarts |
| Files are owner-only; `A,A` is refused | Yes |

The check can fail. On the release, one older follower copy gave 28 reused indexes and 7 stale values,
and the history checker found 30 of 30 stale reads injected into the new histories.

In the second run, the two paused nodes ended with SIGHUP when the shell that had started the script exited,
and one wait timed out. Its history is included. The third run repeats that seed in the foreground, without either.

`validate` reports `durable-entry-lost` for a node that was rolled back without `--restored`, as the
manual says: its trace claims the node's own disk.

Not checked: partitions and power loss on real nodes, rollbacks among replaced voters, `--trust-disk`,
the rolling upgrade and `postgres-ha`.

### Wrong passes and false alarms

The numbers are exit statuses. Library code was tested by adding one statement to the example library.

| Input | Release | Now |
|---|---|---|
| A voter change or an election that times out; no workload; a swept node without a crash point | 0 | 3 |
| `faults` beside `steps`; an empty `saved_findings` directory; `pre_vote: yes` | 0 | 2 |
| `segment_bytes: 4KiB` | 1 | 0 |
| `pipeline_depth` of -1 or 0; `max_batch_entries` of 2^31 - 1 | 1 | 2 |
| A merge key; a non-ASCII path under `LC_ALL=C` | Refused | 0 |
| `CompletableFuture.join` in every run | No record under `--time-limit` | An error with its stack, also without a limit and in `verify-target` |
| 16 bad traces of `earlier-term-entry-committed-by-count`, without `crashed`, and without `step` too | 9 pass | All are violations; 4 good traces pass |
| A static `Path` or `FileSystem` | 0, with a real file | 0, with none |
| `FileHandler`; an exempted class with a `File` or a file name | 0, with a real file | 3 |
| `force(0, 0)` as the only sync of a mapping | 0 | 1 |
| Puts through a `ByteBuffer` variable and `channel.force`; four `java.io` and mapping details in one test | 1 | 0 |
| A JDBC URL without a database name | Prints the password | Does not |

Findings of two snapshot mutants name a process kill and print different expected and actual voters.
Out of memory is named as such. My inputs for slices, duplicates, chained puts, a put beside a channel write, renamed trace
files, a lone surrogate and `redeliver` gave the right result on both builds, so they show nothing about those fixes.
JUnit's `checkCampaign` was checked only by its own tests. The failed fsync and the 200,000-run night were not checked.

### Defects found and fixed

1. **A saved finding whose fault was never reached passed the gate.** It is now inconclusive. This is
   not rare: the release's `wrong-recovered-voters-32e20f.yaml` no longer reaches its call.
2. **A `FileHandler` named in `LogManager.readConfiguration` wrote a real file, and the run passed.**
   The call is now an escape.
3. **`check --target microraft` printed a stack trace** if the ledger opened before the target's SQLite
   driver, which then read `org.sqlite.tmpdir` and found a deleted directory.

### Open points

Each gives a violation on both builds:

- A write below a hard-coded `/tmp`. The data directory is the root of the simulated disk, so an
  error for that path could hide the real loss of a subdirectory named `tmp`.
- Code that compares a written file's modification time with the clock. The disk has no clock.
- Code that relies on the order of small integers in a `HashMap`, which the JDK does not promise.

Read, not run: K20 is a real bug, but `node-failed` overstates its effect.

### Are the replaced tests as strict?

| Test | Change | Judgement |
|---|---|---|
| `GapLengthTest` | A heartbeat follows the gap | As strict: the case without a gap still fails, and `CommitOriginTest` rejects a commit that no message announced |
| `UnorderedValidatorTest` | Three passes became inconclusive or assert their reason | Stricter about passes; every expected violation remains |
| `DiskLossIT` | A rollback that was refused is now injected in every run | Stricter; the inconclusive case has its own test |
| `ScriptedFaultIT`, `SearchIT` | One voter instead of two; the kill is armed earlier | The assertions are unchanged |
| `ClusterFaultIT` | Waits for confirmed nodes first | The faults, load and limits are unchanged |

All pass. `ClusterFaultIT` once timed out at its last `PUT /v1/voters`. Its logs show that E could not listen
after the restart of all (`Address already in use`), so the leader rightly abandoned the change twice.
The port is below the ephemeral range. Other test clusters drew ports from the same range at that time,
and probably took it while E was down.

## Second check: chosen faults, slow calls and disk rollbacks

It found no wrong answer. It ran on `9ffd946`, and again on `e610176`, which changes only the text of
reports and the docs. The last column says which commit has which result.

| Promise | Method | Result | Commit |
|---|---|---|---|
| Saved writes survive, reads are linearizable, a refused write has no effect, and the voters are the newest configuration | Three clusters of five voters and a spare, with snapshots unpadded, of 20 MB and of 2 MB. 24 HTTP clients sent puts, reads and compare-and-sets, 40% of them to two keys. Each cluster had eight faults twice, listed below | 390,162 calls and 97,997 acknowledged writes: none lost, stale, forked, out of order or applied after a refusal. No node exited by itself | Two on the first, one on the second |
| `validate` raises no false alarm | Those traces, 5.6 million events. Then 35 copies with 0.1% to 30% of lines dropped, bursts dropped at elections and installs, heads and tails of incarnations cut, files cut inside a line, or one node removed | All pass. One node's file alone is inconclusive | 33 copies on the first, 2 on the second |
| The same with rare faults | 79 simulated traces, 30 of them with the longest seeds, without `step` and with three patterns of drops | All pass | First |
| The good library raises no alarm | 40,000 default runs with a new seed, and the deciding case's 18,786 | All pass | First; the deciding case on both |
| Seeds and findings replay exactly | The 30 longest seeds of a campaign, with up to 44 slow calls, 30 random ones and the longest full-size ones; a finding of each of 8 mutants, by seed and by file. Fresh JVMs: JDK 17 with G1, a Turkish locale and sequential identity hashes; JDK 25 with the serial collector, an Arabic locale and one processor | 162 of 162 digests and verdicts equal; 240 of 240 on the first commit, with a mutant's campaign | Both |
| A campaign is a function of build, config, seed and run count | 6,000 runs on JDK 17 and 25, with 1 and 16 threads, and with three `kill -9` on 2 threads and a resume on 5 | One digest, and `runs.ndjson` equal byte for byte. A resume after a later kill took 53 CPU seconds instead of about 110, so it did reuse results | Both; the later kill on the first |
| No result is lost or counted twice | `fleet up` with four workers. Killed: workers, their child JVMs, coordinators, all workers and coordinators at once, the submitter, and the single PostgreSQL server. Paused: workers and coordinators | `postgres` (17 and 10 faults), `postgres-ha` (8) and `sqlite` with a mutant (8 faults, 570 violated runs of 4,000): every run id once, and the digest and `runs.ndjson` of one process | First; `postgres` on both |
| A campaign that did not test what it asked for is no pass | 19 configurations: unreached crashes, slow calls, I/O errors and addresses, an undetectable rollback, empty and cut sweeps, unmet requirements, and such a script in an included file or in one of two profiles | All exit with 3 and name the cause; the controls with a reached or optional fault pass | Both |
| The same for a library or a trace | A library that ignores snapshot requests, one that ignores voter changes, and a time limit before the run count | Exit 3. An empty trace is exit 2 | First |
| The getting-started page works as written | Every step, with `jdb` and the release archive | One wrong path and an outdated example, both fixed | First; the archive on the second |

The eight cluster faults: `kill -9` of the leader, of two voters and of all nodes; a paused leader; a wiped
directory with a second kill soon after the start; a voter change with a retained voter down, then killed
again soon after its start; an older copy of a disk; and an older copy beside a stale majority.

Not checked: several machines, power loss and partitions on the real cluster, a failover of
`postgres-ha`, and the Kafka and MicroRaft targets.

### Can the check fail?

The history checker uses zones for registers with unique values, a version chain for compare-and-set
keys, and the real-time order of acknowledged indexes. It found 90 of 90 stale reads injected into
the recorded histories.

The last cluster fault aims at `5df1701`. Two voters stop while the other three save writes. Those
three then stop too, and one returns on an older copy, restarts four times alone, and meets the two
stale voters. In all six trials it reported `catching_up`, and the three had no leader after seven
seconds. With that commit reverted they elected one: the checker reported 1,946 errors, and `validate`
a violation.

### Are the findings understandable?

Both findings were correct, and the good library broke no rule in any of 13 mutant findings. Three
things were missing, and `09188a0` added them:

| Mutant | Missing |
|---|---|
| `unreadable-snapshot-deleted-at-recovery` | The calls after the I/O error. The report ended at the failed open, one call before the deletion that is the bug |
| `term-change-unfreezes-log-during-install` | The slow call's duration and paused peers, and that the terminal showed only 3 of 22 faults |

### Open points

- Findings that need a slow call can shrink poorly. With `--fail-fast` and six seeds, that mutant's findings
  kept 4, 6, 7, 58, 61 and 120 steps, and 3 to 32 faults. The long ones replay, but a reader cannot follow them.
- A script whose waits time out still passes.
- On JDK 25, a campaign that loads SQLite prints the JVM's warning about native access.

## First check

The fault runs and replays used commit `1d158c4`. **They were not repeated on the final commit.** Only
the fixes below and the deciding case were checked on later ones, up to `e5fc5d6`.

### Promises and results

| Promise | Method | Result |
|---|---|---|
| Saved writes survive, reads are linearizable, and a refused write has no effect | `cluster up` with five voters and a spare, and 12 HTTP clients for 90 s. Twice each: `kill -9` of the leader, of two voters and of all nodes; a paused leader; a wiped directory; snapshots; a voter change; a voter change with a killed retained voter. A separate script checked the clients' record | 25,040 calls and 5,809 acknowledged writes: none lost, stale, forked, out of order or applied after a refusal. `validate` passed 482,560 events |
| A restart gives one coherent history with its voters | The same run, and the deciding case with `snapshot-and-voters-saved-separately` | The mutant gives `data: correct`, `voters: incorrect`; the good library passes its finding |
| Findings replay exactly | 10 findings of 6 mutants, by seed and by file. JDK 17 with G1, a Turkish locale and sequential identity hashes; JDK 25 with ZGC, an Arabic locale and one core; two time zones | 40 of 40 digests equal. On another build, `replay` says so |
| No false alarm | Good library: 9,000 default runs; after the fixes, 22,000 runs that each ask for a lost disk, with I/O errors, 12,000 of them on slow disks | No alarm, no inconclusive run |
| No result is lost or counted twice | 9,000 runs on `fleet up` with three workers. Killed: workers, their child JVMs, coordinators, all of these at once, the submitter and PostgreSQL. Paused: workers and coordinators | SQLite (13 faults) and PostgreSQL (12 faults): 9,000 distinct run ids, and the local campaign's digest |
| A local campaign resumes | `kill -9` three times on 1 thread, then completed on 4 | The same digest, and `runs.ndjson` equal to the SQLite fleet's byte for byte |
| Flags, exit statuses and fields are as specified; an empty campaign is no pass | About 85 commands with good and bad input | Defects 3 and 4, and the open points below |

Not checked: `postgres-ha`, several machines, a fleet with a mutant, 8 threads against 1, and 20 MB
snapshots on the real cluster.

### Defects found and fixed

1. **An I/O error excused every later stall or endless loop of that incarnation**, even a short write
   that the library had handled. Now a stalled node is restarted and the final checks begin again, and
   no fault excuses a loop.
2. **A backlog could satisfy the final quorum check.** The isolated voters had acknowledged the write
   before their isolation. In a scripted case, a faulty library passed 9 of 20 runs; now it passes none.
   The write must now follow the end of every voter's log.
3. **`--library good.jar --library faulty.jar` passed**, because the first jar hid the second. Two
   versions of one class are now refused.
4. **`--baseline DIR --output DIR` could not resume** after a kill, and an interrupted campaign's
   `runs.ndjson` replaced the finished one in `previous/`.

The first two showed only in the runs that *passed* with a mutant that should always fail. The mutant
itself counted as caught, so a detection table would not have shown them.

### Are the replaced checks as strict?

Two commits changed the final checks and the vote rules to end false alarms. Each row is a new patch
to the library, except the last. The table counts violated runs; every run asks for a lost disk.

| Bug | Runs | Before | After |
|---|---|---|---|
| **"Let slow disks empty their queues before the final quorum check"** | | | |
| The leader never ends a catch-up | 600 | 475 | 478 |
| The follower never ends it | 600 | 475 | 478 |
| The leader never counts the node again | 600 | 115 | 116 |
| The catch-up ends only at one exact index | 600 | 116 | 84 |
| **"Fix four alarms that follow a lost disk", with the commits up to the fixes above** | | | |
| The node votes while it catches up | 1,500 | 791 | 807 |
| The catch-up ends too early | 1,500 | 40 | 39 |
| `catch-up-forgotten-at-restart` | 1,500 | 365 | 376 |

Every bug is still caught. The fall to 84 is probably a change of workload, not of the rule: without
traffic that bug's catch-up can really end. Those 32 runs were not inspected. With the later commits
and the fixes above, the first row is 491. In 19 of 24 sampled passes the node had left the voters; the
three others that were inspected showed defects 1 and 2.

The second commit narrows one rule: a second vote after a lost disk is now checked only in a complete,
ordered trace, so not in a real cluster's.

### Open points

- A script whose waits time out passes. `require.situations` guards against this.
- `validate` passes a trace that holds only one of four nodes. It lists the others as not observed.
- A short write excuses any later exception of the same incarnation.

The replaced assertion of the three-night test was checked by a model that did not write it. It still
requires an ongoing finding and allows only the remaining bug's rule, and it now checks every status
against the second night.
