# Explaining a finding

## Problem

A new user debugged a data loss in Ratis with 0.4.0. Its finding kept 621 preemptions and 16 settings, its suspects were truncation code, and
nothing named the one rare setting that it needs, `REPLIED_INDEX`. A single replay without a setting misled: resetting that setting passed,
but so did adding `wait: 1ms`. Campaigns on the edited scenario answered it, with 9 failures in 1,300 runs against none. The exported trace
had no times or threads, so it could not be joined with the log.

All times below are from a shared machine, and each figure is one run unless stated.

## What a finding needs

A factor is needed if variants with new seeds fail with it and never without it. The test is Fisher's, at 0.001. It is repeated as the samples
grow, but the event "all failures so far fall on one side" can only become false, so that adds little error.

We rejected replays with the failing run's own seed. That seed was selected for failing with all factors, so every factor that shifts the
timing would look needed.

The cost is in the failure rate. These are the attempts on that data loss.

| Attempt | Variants that fail | Result |
|---|---|---|
| Test each of the file's 39 factors, 50 s on 3 cores | 1 of 136 | 30 undecided, the setting among them |
| Shrink first, to 11 factors, and learn other settings; 5 minutes on 6 threads | 22 of 5,464 | 4 undecided, the setting among them |
| **Also repeat the steps, and learn per CPU second; 5 minutes on 3 cores** | 17 of 855 | 4 needed, the setting among them; 6 not needed |

Shrinking is the group test: a group of factors goes at once if one run without it fails. We expected slower disks, longer delays and more loss
to raise the rate, and it stayed at 0.4%. Repeating the steps did, since most of a short run is the start and the settling of the cluster.
`VariantDistribution` is fixed before the first test, so both sides have the same distribution.

A listed preemption rarely matters under another seed. So the factor is all preemptions in its method, and variants may draw further ones there.

## When it became inevitable

A continuation repeats the run to an event, and then salts the key of every step. That also drops the later listed preemptions, which is
intended: the chance then jumps at the last one that matters. In two races of Ratis it rose from 0 of 60 to 60 of 60 at one event.

We first bisected any rise of 30 points between neighbours. That followed noise, and split a real rise until no part of it counted. A rise is
now the narrowest pair of points that differ by 2.5 standard errors.

## Naming the method

| On the page | Why it is there |
|---|---|
| Code that runs only with a setting | The data loss is in `ReplyFlusher.start`, which no stack shows and no suspect named. It is the eighth line of that list |
| Branches that all failing variants take, and few passing ones | For a race in `NavigableIndices` it had three lines, all in the two faulty methods |
| Four preemptions, by rise and necessity | The eight longest, with their surroundings, made one page 9,700 pixels long, and filled another with start-up |
| What repeats to the end of a stall, and the last actions that do not | The last entries of the stalled node were only its next futile election |
| One frame for each class | The innermost three were usually file helpers |

The first comparison of branches listed only timers for a stall, since passing runs end before those fire. Passing neighbours of a stall now idle too.

We read the pages of two Ratis races, one Ratis stall and three stalling mutants, knowing the bugs, and tuned on them. Each page shows the
faulty method or its log lines. [The audit](audit-of-the-checker.md) has a blind score.

## The timeline

It is the JSON form of the Trace Event Format. Perfetto's documentation requires slices to nest, and a virtual instant holds many entries. So entries are
2 ns apart, and a preemption has a track of its own. Its parser reads a flow's id as hexadecimal. We checked both in its documentation and source,
and have not opened a file in Perfetto itself.

An exception is shown without its message, because `getMessage` is library code and could change the run.

## Shrinking

`RandomShrinker` removes random groups, half of them neighbours, and retries with other seeds. These are the 17 findings of a Ratis campaign
(seed 7301, 47 findings) with over 15 steps or 5 listed preemptions, with 120 CPU seconds each. The second row is tuned on them.

| Group sizes | Small |
|---|---|
| The logarithm is uniform | 11 of 17 |
| **In proportion to the gain of each size so far, and a step's faults may go with it** | 13 of 16; one no longer recurred on that build |

On the untuned seed 7402, a campaign of 250 runs had 42 findings. **14 (33%) had at most 15 steps and 5 preemptions, and 39 (93%) had after
`RandomShrinker`.** It ran alone on one thread for at most 150 CPU seconds each, which is its share of a default `explain` on one core. The
other three ran out of time. The campaign's share was 63% when every finding had the full budget; most now get only the brief one.

We also tried those groups in a campaign's `Shrinker`, after its planner's first six failures, with the same budgets (35 first examples, seed 7402).

| Budget | Planner alone | With sampled groups |
|---|---|---|
| Brief | 11 small, 52 CPU s | 11 small, 62 CPU s |
| Full | 21 small, 112 CPU s | 19 small, 131 CPU s |

So `Shrinker` is unchanged. Its large findings are runs of which its budget allows few trials; `explain` gains from its time and not from its groups.

## What remains

- A variant that fails without a factor is a smaller run, but does not replace the smallest one.
- A continuation is compared by its symptom, since attribution replays a scenario and a continuation is none.
