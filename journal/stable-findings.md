# Findings that survive small changes

## Problem

A new user tried Ratis with 0.4.0. Adding `wait: 1ms` made a data loss pass, and that finding kept 621 preemptions. Variants reproduced
ten other findings once in 81 tries. Each sender, disk and library had one random stream, so one more message shifted every later draw.

`benchmarks/recurrence/run` makes six harmless edits of Ratis's bytecode: a counter, a random id, a thread, a sleep of 1 ms, further
heartbeats, and each log sync twice. It counts the findings whose signature recurs, and prints their sizes.

## Keyed draws (kept)

A draw is a hash of the seed, the step's key, the event's key, and the number of earlier events with that key in the step.

| Draw | Key of the event |
|---|---|
| Delay, loss, reordering and duplication | The link and the message kind |
| Latency of a sync, disk stall | The path without digits, and the thread's previous kind of mutation |
| The library's own randomness | The thread's name without digits |
| A listed thread switch | The method and the operation that follows the point |
| Commands and client pauses | One stream each for a step |

A step's key comes from its action, nodes and count, and not from its index. Three constraints shaped the rest.

- Equal steps need different keys, or a library would draw the same request id twice.
- A probe must recover with the draws of the real node. So an incarnation takes a step's key only after its recovery.
- The policies still count a method's points over the whole run, because they prefer rare points. Only the id of a switch counts within a
  step. A listed switch now takes place whatever the policy draws, so a run can be replaced by the list of its switches.

These are the findings that recur in one replay. Each column has its own campaign, so the findings differ.

| Edit | 0.4.0, seed 7101 | Keyed, seed 7101 | 0.4.0, seed 7201 | Keyed, seed 7201 |
|---|---|---|---|---|
| Findings | 36 | 53 | 51 | 46 |
| Counter | 35 | 48 | 49 | 45 |
| Heartbeats | 27 | 44 | 34 | 39 |
| Random id | 26 | 53 | 36 | 46 |
| Sleep | 31 | 41 | 46 | 40 |
| Repeated sync | 18 | 33 | 29 | 23 |
| Thread | 33 | 46 | 43 | 41 |
| **All** | 79% | 83% | 77% | **85%** |

Nothing was tuned on seed 7201, but the edits were known when the keys were chosen. The gain comes from the heartbeats and the random id.
With its variants, 0.4.0 reproduced 94% for seed 7101; that was not measured with keyed draws.

The repeated sync remains the worst edit: it takes time, and it moves the occurrence in a fault's address. Not built: no latency for a
sync that the recorded run lacks, and step-relative faults in variants.

## Steering to a recorded order (removed)

We built the form that a scenario can hold. The shrinker removed whole episodes, the steps up to the next healed cluster. It put an
`elect` of the recorded leader into each gap. Commit c3d6324d has it, and f566a03a removes it.
Holding deliveries back to their recorded order was not built, so nothing here judges it.

In a trial on the 16 hardest examples, a suffix of episodes reproduced five. The recorded leader and members gave a shorter suffix for
two, and a longer one for two. That looked promising, and was wrong for the whole: see the table.

## Shrinking

Our first guess was that keyed draws alone would shrink better. They did not: 30 of 53 findings were small, against 27 of 36 with 0.4.0.
A log of all trials showed why. The planner assumes that two steps are needed, and a failure barely raises a risk. Where ten are needed,
it removed a third of the steps in each of 50 trials, and never one step.

These figures are tuned, on 46 Ratis examples of seed 7101. A small finding has at most 15 steps and 5 preemptions. One further example,
a stall that took a minute and never shrank, is left out.

| Variant | Small | Mean steps, cut at 30 |
|---|---|---|
| The earlier planner, with lists of switches | 36 | 7.8 |
| It verifies the cause of every trial | 34 | 9.0 |
| It first lists all switches | 35 | 8.2 |
| Episodes first | 32 | 10.3 |
| Episodes first, with the recorded leaders | 30 | 10.2 |
| Each failure makes the next plan smaller | 32 | 10.8 |
| The same, only after six failures in a run of at most 32 steps | 39 | 5.9 |
| **The same from 10 steps on, with smaller budgets** | 38 | 7.1 |

A long run gains most from a large edit that shows the finding again by chance. A short one gains from small edits. A difference of two
findings is within the noise. In a cold JVM on a busy machine, the earlier shrinker took about 190 CPU seconds, and the last two rows
took 247 and 217.

On the untuned seed 7201, **29 of 46 findings are small (63%), against 23 of 51 with 0.4.0 (45%)**. The goal was 90%. Of the 46, 14 keep
more than 15 steps and 8 more than 5 preemptions; for 0.4.0 these are 23 and 17. Each figure is one campaign, of 250 and of 400 runs, and
0.4.0's share was 75% for seed 7101, so the gain is not established. A Shrink task took 5.2 CPU seconds on JDK 25, and 7.7 with 0.4.0 on
JDK 17, which is no fair comparison.

## What remains

- A race of a starved thread keeps dozens or hundreds of switches. Probably their sum is what it needs.
- Some signatures of crash windows change when an earlier fault is removed, so each smaller run counts as another finding.
- A race that shows as a crash window often names only the window as its repair.
- Shrinking starts with the first run of a signature. A later, shorter run is not used.
