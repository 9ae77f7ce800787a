# Deep mutants

## Problem

The default campaign finds almost every mutant of the catalogue within its first few thousand runs. So no
benchmark showed whether a night finds more than its first minutes. The goal was about 20 mutants that each
need over 20,000 runs of the default campaign of release 0.4.0.

## Method

A model wrote the candidates without reading the search or the scenario generators. It read the library, the
rules and the script format, and saw the findings of the campaigns below.

The candidates are not faithful restatements of reports. Each is a mistake of the kind that its `Origin` shows,
or a wrong optimization in the same mechanism, designed for a rare trigger. For most of them the report was
chosen after the mistake. No candidate has a magic number or a random gate.

Each mutant that was kept has a script that it fails, on today's checker and on 0.4.0, and that the correct
library passes. A random shuffle divided them into `mutants/deep/tuning` and `mutants/deep/scored`.
This entry names no mutant of the scored half.

All rates are those of 0.4.0, on its own library. Candidates shared one jar, and a finding was attributed by its
message or, where that was ambiguous, by replays on single mutants.

## What was not deep

The first guess was that a second crash, or a crash in a narrow window, makes a bug deep. That was wrong.
The first jar, with 28 candidates, broke a rule in 691 of 2,500 runs.

| Trigger | Found |
|---|---|
| A crash in an install over a longer diverged log, and another in the recovery that completes it | At runs 15 and 23 (two mutants) |
| A crash in an install, further entries, and another restart | At run 34 |
| An entry of a lower term replaces one of a higher term | At run 16 |
| A leader is elected twice in a row, is deposed, and serves a read | At run 83 |
| Two truncations within one stall of the log | At run 823 |
| A member is removed during a transfer, and added again | 53 times in 24,000 runs |
| A node is elected while its state machine restores a snapshot | 34 times in 20,000 |
| A node with a learner restarts from a snapshot of a joint configuration | 18 times in 12,000 |
| A local snapshot has the index of a transfer in progress | 16 times in 20,000 |
| The successor of a leadership transfer is removed | 4 times in 3,000 |
| Two truncations at one index, and a crash in the second | Twice in 12,000 |
| Two truncations at one index, within one stall | 3 times in 20,000 |

Two candidates that drop a learner survived 23,000 runs only because 0.4.0 has no rule against that. Their
scripts passed or were inconclusive there. They were removed, since a new rule would have looked like a better
search. Four others were removed because no script made them break a rule.

## What is deep

Seventeen mutants remain, nine to tune on and eight to score. Each had been in 24,000 to 67,000 runs of the filter.
One further campaign, of 60,000 runs with a new seed and all seventeen in one jar, gave each patch's `Rarity` line.
Its findings were attributed by their messages.

| Detections in 60,000 runs | Mutants |
|---|---|
| 0 | 12 |
| 1 | 1 |
| 2 | 1 |
| 3 | 2 |
| 9 | 1 |

The last is `abandoned-change-restores-inherited-joint-configuration`. It misses the goal, with 12 detections in 115,000
runs altogether. It stays in the tuning half, since few of that half are found at all. The two with three detections are
at the threshold, within a wide error. Two of the twelve were found once or twice during the filter.

Limits of the set:

- Ten mutants were never found, so their cost is unknown. Their scripts show that the checker can see them, but not
  that generated scenarios can reach them. A comparison at a fixed cap charges both versions a miss for these.
- The mutants are not independent. Several share one kind of history, some of them across the halves.
- The filter selects what 0.4.0 is worst at. Any other search gains from that selection alone.
- One mutant can mask another in a shared jar. No mutant had 20,000 runs alone.
