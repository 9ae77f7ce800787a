# One wait and one link model

## The problem

Six classes bounded endless work, with 40 constants, and compensated for each other. `ResponseThrottle` waited ten election timeouts so that `StormDetector`
could see a storm. The liveness bound grew by half an election timeout for each entry whenever a throttle had acted. `LoadCheck` had its own copy of the wait.
Each check decided by itself what a timeout meant. Both throttles read Raft's message kinds, and three bounds took an index for a count of entries.

## The design

| Part | Job | Replaces |
|---|---|---|
| `ProgressWait` | Every check's wait. It returns completed, stalled or undecided | Two wait loops, the throttled bound, and verdicts spread over the checks |
| `StallReporter` | Turns that result into a node's failure or an inconclusive run | A third of `LivenessCheck` |
| `Link` | One direction's capacity, in bytes and in messages | `RetryThrottle`, `ResponseThrottle`, `LinkCapacity` |
| `LoopTrial` | Judges a [long loop](long-loops.md) | The grants of `LoopBudget`, and the count of silent tasks |

`WorkBudget` stays as the run's one count of work. `StormDetector` stays because it is a rule: without it a storm fills the heap. Neither knows of a link's state any more.
`LoopMeter` stays as a guess that sets only a speed.

## A link that carries no progress

| Option | Result |
|---|---|
| Delay each message, as `RetryThrottle` did | A leader that starts one more endless exchange with each heartbeat costs the square of the wait: about 4 million events |
| Drop repeated responses, as `ResponseThrottle` did | Needs decoded messages, and a byte stream cannot lose any |
| A constant low rate | Not built. A library whose own timer sends faster would queue without bound, and a storm would grow too slowly to show |
| Batches of 32, twelve in an election timeout, with at most 2,048 messages held | Chosen. The cost is linear in the wait, the delay is bounded, and a storm overflows at full speed |

Progress of the link's slower node renews its credit. With the progress of any node, the healthy nodes of `settle_under_load` kept a stuck follower's link free.
The start of a wait renews it too, so a retry loop during a fault does not slow the check. That replaces the longer bound.

TCP segments have only the link's bandwidth so far. Saturation would need their transport to accept a later departure, which `Link.sendMessage` offers.
The progress of a node is still one set of indexes, so with several groups a node counts the highest index of any.

## Measurements

The machine was heavily loaded, and each figure is one trial. The two builds draw different schedules from one seed, so single mutants differ by chance.

Of 125 mutants whose descriptions suggest a stall, release 0.4.0 found 40 as `no-progress` and none as `node-hung`, with seed 1 and at most 2,500 runs.
The new build found all 40 as `no-progress`, within 6,000 runs, with no inconclusive run.

| CPU seconds to the finding | 0.4.0 | New |
|---|---|---|
| All 40 | 766 | 832 |
| `snapshot-not-resent-after-disk-loss`, an endless exchange | 42 | 23 |
| `lagging-learner-gets-no-snapshot`, likewise | 11 | 14 |
| `rejection-repeats-conflicting-probe`, likewise | 12 | 26 |
| `pending-byte-count-leaks` | 48 | 36; with three more seeds 26 to 38 |
| `voter-promoted-before-catch-up` | Missed | 5; with three more seeds 6 |
| `promotion-not-evaluated-after-install` | Missed | 12, 66 and 95, with three new seeds |

A Ratis run in which `StateMachineUpdater.run` spins replayed in 13 CPU seconds instead of 301, with the same digest. Kafka's hang K7 took 36 instead of 30.

| Campaign | Result |
|---|---|
| The good library, 1,200 runs with each of three seeds, alternately before and after this change | 93, 81 and 102 CPU seconds before; 85, 79 and 101 after. All passed |
| The good library, seed 8801 | All 16,321 runs passed |
| 104 further mutants, on the new build only, with at most 2,000 runs | 102 found, 8 of them as `no-progress`. Missed: `removed-node-elected-by-old-disk`, and one that needs `--upgrade-from`, which was not given |
| 37 legal variants, 250 or 400 runs each | No stall and no inconclusive run. Two ended early at a finding of the rule for open files after a stop |
| MicroRaft 815 runs, SOFAJRaft 80, Ratis 50, Kafka 41, jgroups-raft 30 | No inconclusive run and no error |

Of the three stalls on Ratis and SOFAJRaft, two also replay on the build before. The third has another schedule there, because the idle check waited longer.
It has fewer messages than saturate a link; why SOFAJRaft's former leader never campaigns in it was not found.

The idle check now fires on third-party targets. Four findings were read. Two on MicroRaft have a leader whose heartbeat task keeps throwing. The one on Ratis
also saves no write. On SOFAJRaft the leader refused each request as a concurrent change for 60 s; that breaks the adapter's `STEADY_STATE`, but its cause was not found.
