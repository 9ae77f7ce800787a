# Several rare features in one run

## Problem

A focused run had one rare topic, so each topic was in 1% to 12% of the runs, and unseen bugs often need one particular topic.
A prototype had shown that mixture weights do not generalise: fitted on 22 mutants they gained 1.76, and on 20 others 0.62.
The generator also had 113 inline percentages, and templates that were each written for one mutant.

## Method

A harness ran campaigns on each of 175 mutants in one JVM, and began a new campaign at each detection. It counted the CPU time of
the simulation thread. "Hard" are the 77 mutants for which release 0.2.0 needed over 2.5 s. A run cost 25 to 55 ms there, because the
machine was busy and each mutant's classes were compiled anew.

To measure many options at once, each was switched on at random in half of the runs. Its *yield* is the detections of those runs,
over the detections that their share of the CPU time predicts. With 300 detections, a difference of 0.12 is one standard deviation;
with 800 it is 0.07. All mutants were visible while tuning, so nothing here is a blind score.

## The new mixture

Three alternating rounds, with the former probes on both sides, and the same simulator:

| Generator | Hard detections in 4 s a mutant | Seconds for an easy mutant, geometric mean |
|---|---|---|
| One topic a run (measured for 8 s, and halved) | 35, 46, 28 | 0.47, 0.48, 0.43 |
| Mixed runs, 90% focused, one in 400 full-size | 68, 64, 62 | 0.40, 0.43, 0.38 |

The second row reached only 62 to 74 of the 99 easy mutants before its timeout, so that column is weak evidence.

| Kind of run | Share of CPU | Yield on easy mutants | On hard ones |
|---|---|---|---|
| Mixed | 39% | 1.09 | 1.26 |
| Races | 27% | 1.16 | 1.01 |
| Cycle | 9% | 0.81 | 0.78 |
| Large size | 13% | 0.60 | 0.50 |
| Not focused, fresh | 11% | 0.92 | 0.76 |
| Guided | 1% to 2% | 0.25 | 0.2 to 0.5 |
| Full-size, in the former mixture | 2% | 0 | 0 |

Cycles and large sizes stay, because about ten mutants are found by nothing else. Guided runs fell from 5% to 2.5% of the runs.

## Each option alone

| Option | Yield on hard mutants, with and without | Detections | Kept |
|---|---|---|---|
| A race starts while the previous one is pending | 0.96, 0.95 | 820 | No |
| A crash is followed by one to three more on that node, in its recovery and catch-up | 0.87, 1.04 | 820 | No |
| Successive templates mostly pick the same node | 1.08, 1.04 | 306 | No |
| Templates get their leader by a transfer | 1.00, 1.12 | 306 | No |
| Seven to nine races, not three to five | 0.95, 1.08 | 306 | No |
| Heal and catch up between templates | 1.11, 1.01; again 0.97, 1.06 | 306; 310 | No |
| `settle` between templates | 1.17, 1.06 | 310 | In half of the focused runs |
| Two more races in a mixed run | 1.22, 1.15 | 306 | One more at most |
| Rare options two or three times as likely | 1.05, 1.02 | 820 | Yes; it replaces a similar rule |
| At most 6 chosen crashes, not 30 | 1.02, 0.80 | 306 | 8 |
| Swarm settings in a focused run | 0.98, 1.04; later 0.99, 1.11 | 820; 616 | In 30% of runs, not 50% |

No single option is beyond the noise. I had expected the chains of crashes to pay, since leftovers add up. They did not; my untested
reading is that the probes' second crashes already reach those disks for a hundredth of the cost.

A fifth of the `elect` steps time out, mostly because the node lags or has just restarted. I guessed that curing this would help
most, and the two cures above gained nothing. A step that times out is cheap: all of them together take a tenth of a run.

Not measured alone: a `settle` after large writes, the largest library settings in half of the large runs, and one scale of counts
for a whole run.

## Templates and the table

`LateMessageGenerator` replaces three scripts with one template of drawn parts. With all parts independent, the four mutants of
late reads and acknowledgements had 5 detections in 56 s. Most combinations were pointless, such as a read that must outlast its leader's term.
With the requests drawn to suit, and the network's few held messages delivered first, they had 20 in 52 s.

The inline percentages became four named probabilities: 10, 25, 50 and 75. `addRollbackOfNewLeader` and `addSplitWithLearners`
are still scripts; I did not show that general parts reach their mutants.

## Sizes

A night had runs of 81 and 187 s, and two that exhausted 2,400 MiB: 70,000 entries met values of 9 KB. I considered a cost
estimate of the whole scenario that halves the size until it fits. It would reach a count of 65,536 only in the rare run that is
otherwise cheap. So a large run drops the other factors instead, and only a factor that the profile gives lowers the count.

To check it, I ranked 550,000 seeds of the nightly profiles by nine products of sizes and counts, and ran the top three of each, in three
batches, with probes. All passed, the last batch in a heap of 1,000 MiB. The slowest took 10 s: a cycle of 256 repetitions in a cold JVM.

## Whole processes

The goal was half of release 0.2.0's search time on its 30 slowest catalogue mutants, which the harness above had ranked with other seeds.
With three seeds, commit 2f238ee9 took 9.2 s against 14.1, or 0.65. I had expected more from twice the detections a second. But a cold JVM
paid 6 s for its first 20 runs and 15 s for 200, so half the runs saved about a third of the time. Once the first JVM had no optimizing
compiler, three new seeds gave 6.6 s against 12.7, or 0.52. On the recovery set, the ratio to `random` was 0.52 before that change and 0.33 after it.

The gain does not reach the two rarest races of an install. `install-not-rechecked-after-last-chunk` and `snapshot-published-during-install`
were found in 4 of 6 trials of 200 s, and by 0.2.0 in 3 of 4.

## The other hard mutants

With the seed 9301 and `--cap 200`, the default finds 31 of 34 hard mutants of the other sets. Two further seeds each find
`install-not-rechecked-after-last-chunk` and `snapshot-published-during-install`, in 80 to 136 s. The third,
`snapshot-remainder-overflows-int`, needs a snapshot of over 2 GiB. With their current share, each of the seeds 15001 to 15012 finds it, in 38 to 182 s.
