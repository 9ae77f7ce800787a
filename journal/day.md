# A day on a fleet

## Question

**Does a real fleet serve many teams' merge checks beside long campaigns, with right verdicts and no false alarm?**
The target is 40 checks at once, the slowest 1% within 10 minutes, at most 1 harmless change in 500 blamed, and 9 of 10 regressions caught.

One machine cannot answer it. The [earlier measurement](fleet-sharing.md#measurements) had sleeping workers, which load no jar and have no memory limit.
The [earlier score of the gate](merge-gate.md#a-larger-blind-score) ran out of CPU before half of its pairs, and before any of Ratis.
The 160 pairs, Ratis's history and the campaigns of correct code need over 100 core-hours, which is 240 workers for about half an hour.

**Answer: the verdicts were safe, and the waits were too long.** None of 120 harmless changes was blamed, and 1.4 million runs of correct code gave no false alarm.
But 12 of 160 gates took over 10 minutes, including all ten reverted fixes of Ratis. The fleet had a fifth of the target's 1,000 workers.

## Setup

Each figure is from one run, on virtual machines with JDK 25 and TLS. Their processors differed by up to a factor of 2.6.
A worker had 1 core and 4 GiB, and each of three coordinators 4 cores. The gates used 40 teams' tokens, and **all their clients shared one machine of 8 cores**.
In both attempts, 20 workers lost power and the leader was killed, during the gates.

## The first attempt

At commit 757ab8c1, 200 workers got 40 gates at once and ten campaigns. Only 24 gates ended in seven minutes, and the others were then cancelled:

- [One slow campaign took all threads of its priority](bugs/slow-check-blocks-later-checks.md).
- [Concurrent uploads collapsed the ledger](bugs/concurrent-uploads-collapse-the-ledger.md). One took over 20 s, and the median worker was 33% busy.

The campaigns continued. The gates were repeated with both fixes, at commit 6acc4287, with the same seeds. Neither fix changes a gate's rule.

| Campaign | Seed | Runs | Not passed | CPU seconds |
|---|---|---|---|---|
| `check` | 90411 | 1,000,000 | 2, from one [bug of `raft`](bugs/format-marker-deleted-before-hard-state-is-durable.md) | 32,266 |
| `examples/groups.yaml` | 90413 | 100,000 | 3 inconclusive, at [the event limit](bugs/several-groups-reach-the-event-limit.md). They pass with its fix | 14,935 |
| The corrected RocksDB example | 90414 | 100,000 | None | 9,415 |
| The corrected durable example | 90415 | 100,000 | None | 4,514 |
| The corrected service example | 90416 | 100,000 | None | 4,248 |
| `--target raft-server --runs 100000`, cancelled | 90412 | 3,900 | No violation | |
| `--target raft-server --time-limit 21m`, in the second attempt | 90422 | 16,662 | None | 34,041 |

100,000 runs of the server were not affordable, at over 2 s each. With that run count, a task also has 100 runs, and only 32 are open at first.
So the campaign showed no result for five minutes, and was listed as stalled.

| Campaign of a library with bugs | Seed | Runs | Findings | Errors |
|---|---|---|---|---|
| Ratis with `examples/groups.yaml` | 90417 | 2,000 | 117 | No run, but [three findings](bugs/finding-of-several-groups-cannot-be-read.md) |
| SOFAJRaft with the corrected RocksDB example | 90418 | 2,000 | 30 | None |
| `--target ratis-grpc` | 90419 | 1,000 | 63 | None |
| Ratis, the gates' history | 90420 | 20,000 | 149 | None; 7 inconclusive runs |

## The blind score

An independent model tester wrote the pairs before reading the gate's code. The labels are model-labelled, and the edits are not committed.
Each gate ran once, by `benchmarks/gate/run --runs 200 --seed 90421 --coordinator URL`. Before that, 17 harmless pairs had ended in a trial on one machine, with another seed and no blame.

| Library | In both builds | Distinct harmless edits | Distinct fixes | Combinations of three | History |
|---|---|---|---|---|---|
| `raft` | Four new bugs | 30 | 4 of those bugs, and 4 of a frequent bug that hides them | 12 | None |
| MicroRaft 0.9 | Its own bugs | 20 | 6 of its own, and 3 of a hiding bug | 21 | None |
| Ratis 3.3.1 | Its own bugs | 10 | R1, R2, R3, R6, R7, R9, R12, R20, R26 and R36 | 0 | 20,000 runs of the release |

A reverted fix has the fix in the old build, and the release as the new one. Six of the fixes were confirmed by replaying their example findings.

| Change | Exit status 4 | 3 | 1 | Unfinished | Goal |
|---|---|---|---|---|---|
| `raft`, harmless | 44 | 6 | 0 | 0 | |
| MicroRaft, harmless | 41 | 9 | 0 | 0 | |
| **Both, harmless** | **85** | 15 | **0** | 0 | 95 with 4, at most one with 1 |
| `raft`, regression | 1 | 1 | 13 | 0 | |
| MicroRaft, regression | 1 | 1 | 13 | 0 | |
| **Both, regression** | 2 | 2 | **26** | 0 | 27 with 1 |
| Ratis, harmless | **17** | 3 | **0** | 0 | 18 with 4, none with 1 |
| Ratis, reverted fix | 1 | 1 | **3** | 5 | 8 with 1 |

Only the goals for blame are met, and 120 changes cannot show a rate of 1 in 500.

| Why a harmless change exited with 3 | Gates |
|---|---|
| A renamed file or an extracted method gave an old bug a new signature | 8 |
| A fix uncovered a bug that the old build never reaches | 4 of the 7 such fixes |
| A finding of one run, which the old build never showed, and no variant blamed | 4 |
| Only an inconclusive run of MicroRaft, in `settle_under_load` | 2 |

- The search found nothing new in three regressions of `raft` and MicroRaft. Nobody checked that 200 runs can show them. The fourth was in one run, and in none of 100 variants.
- R3, R6 and R7 were blamed. R36 passed: the gate found nothing that the old build lacked.
- R1 was in 27 runs, and undecided: of 18 variants that showed it, the old build passed only one. In the others it missed a fault, or ended at another bug.
- R2, R9, R12, R20 and R26 were stopped after 19 to 30 minutes. All nine tasks that were still open were [redrawing variants](bugs/discarded-draws-are-not-counted.md).

Those five ran again on one machine, after that fix, at commit abc843e1, with three or four threads each. That is no blind score, and no measure of the fix: the history had not been saved, so they had none.
R2 and R9 exited with 1, after 626 and 757 s. R12, R20 and R26 exited with 3, after 191 to 289 s.

## Where the time went

The second attempt, on 198 workers, with up to 41 gates at once beside the server's campaign. The shares are from `benchmarks/fleet-time`, for the first 1,192 s.
Half of the workers were removed after that.

| Measure | Result |
|---|---|
| Wall time | 155 gates and the campaign ended in 1,310 s; five gates did not end |
| The limit | 330 s: the 65,000 CPU seconds that their reports count, spread over all cores. That includes the checker's own work; no profile was taken |
| Gates done: 50% / 90% / all | 494 s / 1,056 s / never |
| A gate's wait: median / 90% / slowest 1% | 188 s / 471 s / over 1,800 s |
| Median / slowest: `raft`; MicroRaft; Ratis, harmless | 129 / 596 s; 209 / 588 s; 355 / 859 s. The fastest reverted fix took 647 s |
| Of that, until the first task: median / slowest | 85 / 373 s. It is the queue, and the client's samples of the changed code: over 40 CPU seconds on Ratis |
| A task, median / slowest 1%: search; triage; merge | 2.7 / 52 s; 4.0 / 72 s; 0.5 / 6.4 s |
| A request for a lease; an upload | 0.05 / 0.26 s; 0.35 / 18.6 s |
| Workers' cores | Computing 84.8%; network interrupts 1.0%; disk 0.0%; stolen by the host 4.4%; idle 9.5% |
| Workers' wall time | Search 42.1%; triage 41.1%; transfers 10.1%; no stored result 2.9%; no task 1.6%; waiting for the ledger 1.0%; merges 0.9% |
| Their computing | Executors' Java threads 50.7%; JIT 27.8%; confirming JVMs 6.9%; workers' own JVMs 4.0%; GC 3.2%; others and the kernel 7.3% |
| Coordinators | Computing 22% to 25%; stolen 13% to 15%; idle 56% to 61% |
| Why the last were last | More work, in one serial task: a comparison ran for over 800 s while nine tenths of the workers were idle |

The workers were busy, so the remedy is less work. What stands in the way:

- **Cold starts.** A gate was opened 70 times on average. Those first tasks took 48% of the gates' 161,000 worker seconds: a search task of Ratis took 12.8 s instead of 4.8 s.
  The width limits how many threads a check has at once, but not how many workers it visits, and a worker keeps four campaigns open.
- **Triage of old findings.** It took 49,000 of the 112,000 worker seconds of Ratis's gates, and their searches 26,000.
- **Comparisons are not divided.** The first batch also reruns the history's finding, with up to 100 variants, on one thread.

Wrong guess: a trial's gate had runs of over 100 s, and their stacks were in the message codec. So a patch charged the bytes of encoded appends as work.
The replay showed 32 million small events instead, from [duplicated messages](bugs/duplicates-overflow-a-saturated-link.md), and the patch was dropped.

## A night's tasks on 10,000 workers

The load generators of `benchmarks/fleet-load` ran on one machine of 8 cores, against three further coordinators of 4 cores, at commit 757ab8c1.
They stored 2,211,140 tasks in 2,302 s, and were 96.1% busy. The audit was clean. A coordinator had at most 7.4 GiB resident, without a heap limit, and 1.8 GiB on disk after 1.66 million tasks.

| Fault, in order | Longest idle time of a worker; the goal is 5 s |
|---|---|
| None | 2.2 s |
| The leader is killed | **5.7 s** |
| The leader is paused for 30 s | **9.2 s** |
| A follower is killed | 2.6 s |
| A follower is paused for 30 s | **5.6 s** |
| The leader is killed, and returns with an empty disk | 3.7 s |
| The leader is killed | 2.9 s |

The host took 1.7 to 2.5 of one coordinator's four cores, in three samples. That one led during both pauses, but the run was not repeated without it.
