# Shrinking by expected gain

## Problem

Findings had 6.1 steps against 0.2.0's 4.6, and a fifth of them spent over 5 CPU seconds in triage.

We had suspected the search's longer runs. The first findings of 126 mutants (seed 702) showed a tail instead: the geometric mean was
4.4 steps and the mean 6.9. The tail had four causes.

| Cause | Example |
|---|---|
| A costly run uses up the budget | A livelock of 5 million events got 3 runs, and kept 46 steps |
| Every leak was shrunk as if it were a fault cycle | An open deleted file kept 109 steps |
| The run is rare, and nearly every edit shifts it away | 1 success in 300 trials |
| A count is spread over many steps | 17 steps that add up to a snapshot interval of 25 |

All variants below ran on equal examples in one warm JVM. Work is `RunStatistics.getWork` in thousands, as a geometric mean with the mean in
brackets. The mean of the steps moves by 0.5 with one unlucky finding, so the tables also give it with each finding cut at 20.

## One planner

The old shrinker (commit 41eb9ced) had a pass for each of faults, steps, settings, counts, masks, leaks and random subsets. Now each
simplification is an `Edit` with a value and a risk, and `EditPlanner` applies probabilistic delta debugging to all of them. A harmless edit
can fail by chance, so a failure only raises risks. These figures are tuned, on 224 findings of the seeds 702 and 703.

| Variant, cumulative | Work | Steps | Cut at 20 |
|---|---|---|---|
| The old shrinker | 1,660 (3,399) | 6.2 | 5.3 |
| The planner, with short timeouts and probed crashes | 910 (1,467) | 8.4 | 6.4 |
| Faults are worth 3 steps and settings 0.08; failures count less | 941 (1,459) | 6.9 | 5.9 |
| Failures count less in longer runs; twice the budget | 987 (1,694) | 6.4 | 5.2 |
| Risks by a step's kind and its distance from the violation | 1,008 (1,815) | 6.1 | 5.2 |
| Crashes are also probed soon after each earlier fault | 1,002 (1,815) | 6.1 | 5.2 |
| **Noise on the risks after failures** | 986 (1,662) | 5.3 | 4.8 |

The risks come from a multiplicative fit of which steps 192 shrunk findings kept. Voter changes, lost disks and checks are kept about three
times as often as a write; heals, waits, catch-ups and redeliveries a third as often. The last 15 steps are about equally likely.

These gave nothing beyond noise, and are not in the code. The last column is that of the variant without the change.

| Rejected | Cut at 20 | Without |
|---|---|---|
| Another timing seed for an edit that has failed (284 findings) | 4.67 | 4.73 |
| Earlier faults moved to random calls | 5.23 | 5.18 |
| Every third trial removes a random half | 4.92 | 4.78 |
| Failures are forgotten after 8 in a row (the 44 hardest) | 10.3 to 11.4 | 9.6 to 10.4 |
| Failures count more as they accumulate (210 later findings) | 4.37 | 4.22 |

The budget did matter: with three times as much, the 44 hardest fell from 17.7 to 10.8 steps, for 44% more mean work on them. Trials
therefore end after work without a success in proportion to the remaining steps, and at a fixed maximum.

## The last crash

A trial omits the crash whose recovery violated, and probes find its earliest new position. That saves one of the three runs of a failed
edit. It can also turn a `crash` step into an addressed fault, which lowers the step count by one without making the finding simpler.

Our mistake: the earliest point with the symptom can have another cause, or fail to replay, and then every edit fails. The crash's own
position is now the second choice, and the first once a cause was lost. On 153 catalogue findings of new seeds, steps fell from 5.4 to 4.9.

## Stalls

The trials of a stall wait 30 election timeouts, not 300, and take one twentieth of a work budget as a livelock. The result must stall under
the full rule; otherwise the shrinker bisects its accepted runs, as it does for a lost cause. `rejection-repeats-conflicting-probe` took
70 s and kept 46 steps. On two other seeds it now takes 1.7 and 2.4 s, and keeps 5 and 6. Evidence and confirmation still wait out the bound.

## Locations

Spectra now cover only the branches that the shrunk run executes, and a stall's spectrum ends where the short timeouts did. A hit is a
patched method among the first three, of 284.

| Variant | Thousands of events | Hits |
|---|---|---|
| **All sources** | 46 | 171 |
| Without the reduced scenarios | 43 | 167 |
| Without other failing examples | 36 | 166 |
| 10,000 ordinary events, not 24,000 | 31 | 160 |

New weights, fitted on 175 findings outside the catalogue with up to five of about 50 further features, gave 60 to 66 hits on the catalogue's
109. The old weights gave 71, and stay. With a value of 16 MB, probes in a checksum loop took 15 s without any event; they are now charged.

## Attribution during the search

In 300 Ratis runs, attribution took 186 ms a run beside 142 for the run itself. Of its 437 replays, 241 repeated a run that had just
confirmed a probe's violation. That run now records its node, and recoveries are cached by their disk: 129 ms beside 130, with the same 47
signatures and counts. Recording every node in every run would save an estimated 25 ms more, and sampling would hide causes; neither was built.

## Evidence

The last merge replayed every finding on one thread. A `RunOutcome` and its disks cannot be stored, so the Shrink task renders the text and
the HTML. That is about 90 KB a finding, which a fleet keeps as an artifact, since every merge rewrites the state.

## What remains

On the catalogue with the untuned seeds 911 to 913, `check --fail-fast --time-limit 20s` gave 99 findings in 105 trials. They had 4.9, 4.7 and
6.2 steps, and 59 were located. One finding of 49 steps raises the mean from 4.8 to 5.3.

- A rare run with many faults keeps dozens of steps. Another example would help more than further trials.
- Counts are never moved from one step to another.
- A cold Ratis spends nearly as long in the instrumented copy as in the shrinker, and about as long again in compilers and the confirming JVM.
