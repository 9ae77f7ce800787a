# An audit of the checker

A model that had written none of the checker did all of this. Every label is model-labelled, and every figure is one run on JDK 25.

## Promises

A script checks 68 promises of the design and the manual through the command line, with mutants, patched hosts, workloads and edited traces.
They cover the deciding case, each promise about recovery, replays on another JDK and locale, a killed campaign, traces with gaps, exit statuses,
mutes, baselines, the gate, bisection, loops, `explain`, steering, staged triage, stream decoders and lock inversions.

On commit f0f6de75, **all 68 checks held**, as on 5e01b53f with another seed. Outside the script, six promises broke: five are fixed, and one still breaks.
Seven areas were not covered.

Sweeps, restores and the limit of elections changed after that. On 12c06004, eight checks of sweeps, restores and false alarms were repeated, and held.
The deciding case with RocksDB and with four groups was not repeated, although a passing sweep now takes longer: 37 s instead of 16 s for the plain case, in one run each.

Seven of the script's own checks were wrong at first, and were corrected. Each needs the same behaviour as before; nobody else reviewed the corrections.

| Check | Its mistake |
|---|---|
| Two loops, and steering | The planted code also ran while a disk was formatted. Steering then also sampled too few runs |
| A guarded lock inversion | It set `faults.majority_percent` for a target that does not promise that. The manual had read as if that were ignored, and now says that it applies |
| The timeline, and the saved jars | It assumed another format and another command |
| Service during a recovery | The mutant's first finding can be a stall, so it now looks at 100 runs |

### What broke, and was fixed

| Promise | What happened | Found by |
|---|---|---|
| A correct library is not blamed | [A slowed loop expired a timeout in a recovery](bugs/slowed-loop-expires-a-timeout.md), which the fix for running nodes had left out | Reading that fix |
| The plot shows when a violation became inevitable | [Continuations kept the draws of a starting node](bugs/continuations-keep-the-draws-of-a-start.md) | Two numbers on one page that disagreed |
| A finding has the library's log | [A stall's retries evicted its cause](bugs/log-of-a-stall-loses-its-cause.md) | Tracing stalls |
| A passing sweep has tried every second crash | [It covered only pairs](bugs/sweep-covers-only-pairs.md) | A comparison with release 0.4.0. This audit's script and [24 mutants](#sweeps-that-skip) missed it |
| A finding shows its preemptions | Of thousands it showed the first ten, all in the nodes' start | Reading findings |

### What still breaks

**A finding names its cause.** Of the 12 sampled `mishandled-error` findings of Ratis's night and groups, 7 name an I/O error that is not the cause.
Four of those say "No trial confirms this suspicion", and three do not. The violations are real. The trials omit an error, which shifts the run, so its window rarely recurs
and the last error gets the blame. The night had 62 such findings among 231, and 23 were unconfirmed.
Leaving the file out of an unconfirmed signature would turn those 23 into 7. That was not built: it would hide a new bug behind an old one, and help with none of the confident ones.

### Not covered

- Replays on another machine or processor; only JDKs, collectors, locales and time zones were varied.
- The failures of workers, which the audit of the fleet covers, and the deadline of a verdict.
- The JUnit extension, `scan`, `confirm` and upgrades between builds.
- The stored files of releases 0.1.0 to 0.3.0, which `.ci/previous-release` covers.
- The disk models and the emulated RocksDB against real ones.
- Snapshots of 2 GiB, and the rates of the merge gate.
- That Perfetto opens a timeline.

## The newest generators

A harness ran only divergent histories and repeated races, and repeated every twentieth run. No run was an error, inconclusive or nondeterministic.

| Target | Runs | Violations |
|---|---|---|
| `raft` with two or four groups | 5,369 | 0 |
| `raft` with the three fixed workloads, in one or three groups | 1,937 | 0 |
| `raft-server`, on sockets | 128 | 0 |
| `ratis`, histories only | 561 | 101 |
| `ratis-grpc` | 99 | 10 |
| Kafka, MicroRaft, SOFAJRaft, ZooKeeper | 401, 4,043, 1,302, 187 | 147, 302, 137, 37; not traced |

On commit df0b4c67, 36 of the 40 legal variants ran 25,733 runs of five generators, these two among them, and all passed. Time ran out before the other four.

Of Ratis's 17 runs with `saved-entry-lost` or `wrong-apply`, 16 have the setting of R41. The other is **R42**: a new leader leaves a joint configuration that is not committed.
It loses acknowledged writes at default settings, and a script of 15 steps shows it for the change from A,B,C to A,B,D. Camunda fixed the same bug in its own Raft (camunda/camunda#61854).

Wrong guess: that histories would add a node again that Ratis had closed after its removal, since they only request their changes. The simulator prevents that.
Of 13 stalls with a closed server, ten were R14 and one R22. Two were not traced to the end.

`node-failed` in `StateMachineUpdater.stop` only says that Ratis closed the server. Two such runs were R43, and one was an append that raced with an install, as in R15.

On `ratis-grpc`, 222 further runs had full disks and clean stops. One stop never ended, by R33. Another took 6 s, two of Ratis's own timeouts.
The three stalls that [were not traced earlier](stream-decoders.md) had not been kept; R33 and R14 have their symptoms.

## False alarms

Each finding was drawn at random from a campaign's report, and replayed to its recorded digest. About half were matched to a known bug by their storage calls and stacks.
The others were traced in their logs and traces, against the released sources.

| Campaign | Read | Real | Undecided | False | New bugs |
|---|---|---|---|---|---|
| A night of 325,409 runs on Ratis | 30 | 30 | 0 | 0 | R45, R46 |
| Ratis with four groups, 2,000 runs | 10 | 10 | 0 | 0 | |
| SOFAJRaft with a RocksDB state, 2,000 runs | 10 | 10 | 0 | 0 | S34 |
| `ratis-grpc`, 1,000 runs | 10 | 10 | 0 | 0 | |

R46 is a deliberate choice of Ratis, so its maintainers may call that finding no bug. For three real findings, the faulty line is only a guess.

## A blind score of `explain`

A script shuffled the mutants whose description has a word such as "stall" or "thread", and hid their names. It kept those whose first finding was a stall or needed a preemption.
All ten were stalls, so **races were not scored**. Each had 45 to 90 s on one core. One more was replaced, because a process list had shown its name.

**For 9 of 10, the method that the reader named from the page was one that the patch changes.** For `voter-promoted-before-catch-up` it named the callee.
The reader had seen the library's method names on the other pages, and knew the usual bugs of Raft. The page's first suspect was such a method in 6 of 10.

One race, `hard-state-writer-loses-wakeup`, was explained later, and not blind. The page marks the preemption at the faulty line as needed: 81 of 893 variants failed with it, and 0 of 445 without.
But its five suspect methods are all in the election that stalls, and none is the faulty one.

`explain` also named `REPLIED_INDEX` for release 0.4.0's data loss, in five minutes on three cores: 46 of 1,518 variants failed with it, and 0 of 758 without.

## Sweeps that skip

[Choosing runs by recovered state](sweep-by-recovered-state.md) could hide a bug. On 24 random mutants of the storage code, the deciding case found 9.
The other 15 also passed with `sweep.audit_percent: 100`, so skipping first crashes lost none of these.

## Changes and loosened tests

The checker's changes from ec6821a5 to 12c06004 were read for wrong answers and weakened tests. That found the recovery's timeout above, and no weakened test.
Suspending a thread that rereads a file could have blamed a recovery that opens its log for each record. With up to 200,000 opens, it passes.
These tests had been loosened earlier:

| Test | Change | Judgement |
|---|---|---|
| `.ci/previous-release` | An earlier release's script may show its bug in any of 100 timings | Sound, since a script records none. One recorded finding must still never pass |
| `PreemptionIT` | It tries seeds until the race shows without a crash | Every campaign must still find the race. It no longer notices that a race inside a crash window gets no repair |
| `FrequentFindingsTest` | A mask applies after one run | An intended change, with an assertion as strict |
