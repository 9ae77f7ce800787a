# More parts for races

## Problem

The goal was to cut the search's CPU time to a first violation by a third. The result is 7% over all sets, which is within the noise, and 12% to 15% on the slow mutants.

## Where the time goes

`check --fail-fast` on the good library, on one core of a busy machine, searched for 0.95, 2.2, 5.5, 14 and 37 s with 1, 8, 32, 128 and 512 runs.
A warm run takes 15 to 20 ms. The typical mutant needs about 12 runs, so the cold JVM decides its time, and a better choice of runs changes little.

A harness ran campaigns on 162 mutants under C1 alone. A *yield* is a share of the detections over a share of the cost.

| Kind of run | Share of CPU | Yield, all mutants | Yield, the 73 slowest of 205 |
|---|---|---|---|
| Mixed | 36% | 1.12 | 1.24 |
| Races | 28% | 1.27 | 0.89 |
| Large size | 13% | 0.63 | 1.13 |
| Cycle | 11% | 0.59 | 1.15 |
| Not focused, fresh | 10% | 0.86 | 0.55 |
| Guided | 1% | 0.29 | 0.39 |
| Full-size | 0.5% to 2% | 0 | 0 |

The four focused kinds trade easy mutants against slow ones, so their weights stay. The last three lose on both. Runs that are not focused fell from
10% to 4%, and full-size ones from 1 in 400 to 1 in 2,000. By the table that gains 2% to 5%; it was not measured alone.

| Idea | Why it was not built |
|---|---|
| An equal share of work for each kind | It would move work to the kinds with the lowest yield |
| Postpone costly runs | One large run took about 2.5 s of a cold campaign's 11, much of it in page faults. But about one run in 100 is so costly. My estimate is 5% for the geometric mean, less what the size mutants lose |
| Fewer probes | They take 24% of the CPU for 29% of the detections, though only 11% of the slow mutants' |
| A shorter wait for a stall | In 8 s on each of 205 mutants, only three with a storm needed over 1.5 s for a failing run. The [throttle](work-budget.md#repeated-responses) cures those |
| More chosen faults | Their yield was 1.16 against 0.82 on one set, and 1.00 against 1.22 on the other |

## Each part alone

The 73 slowest mutants were combined into five builds, and a detection was attributed by replays, or else by its symptom. Each option was on in a random 60% of 44,396 runs.
Cost is counted work. One standard deviation is 0.05 to 0.09. I had read the descriptions of these mutants, from all sets, so nothing here is blind.

| Option | Yield with, without | Detections of one mutant with, without | Kept |
|---|---|---|---|
| Three fault cycles a run, with fewer long ones | 1.10, 0.67 | `partial-snapshots-never-deleted` 22, 3 | Yes |
| A leadership transfer as an overlap | 1.19, 0.94 | `failed-leadership-transfer-blocks-proposals` 24, 3 | Yes |
| A minority fails at the end of a race | 1.15, 0.99 | `leader-without-responses-stays` 30, 3 | Yes |
| Snapshots of three chunks | 1.17, 1.03 | | Yes |
| A write before the node is cut off; an install's node seldom keeps receiving | 1.10, 1.06 | | Yes |
| Reads as an overlap | 1.06, 1.05 | | Yes |
| A further install as an interruption | 1.07, 1.10 | | Yes |
| A node joins as an activity | 1.07, 1.10 | `catch-up-never-times-out` 38, 6 | Yes |
| The node's removal, also as leader | 1.06, 1.12 | | Yes |
| The node leads after its race | 1.06, 1.12 | | Yes |
| More long stalls | 1.06, 1.12 | | No |
| Three voters more often | 0.94, 0.95 | | No |
| A partition that heals or continues at once | 0.91, 1.36 | | No |

Five parts gain nothing on known bugs. They stay because races seldom or never reached those states. The counts of single mutants are from the first 28,767 runs.

Together, the counted work to a detection fell from 44.9 to 38.3 in that experiment, and to 39.4 with new seeds at commit 62768eb2 (geometric means).
I had expected more from the aim of races: 62% of the waits for an install timed out. But 16 traced cases had many causes, such as a stall, a late message or a failed election.

## Whole processes

Commits a649a861 and deaf5440 ran alternately on 32 cores, with the 164 mutants of the catalogue and of the four `reported` sets, the new seeds 26001 to 26003 and `--cap 30`.

| Commit | Found of 492 | Search seconds of each seed | Whole process |
|---|---|---|---|
| Before | 417 | 5.13, 5.51, 4.37 | 11.70, 12.49, 10.36 |
| After | 432 | 4.92, 4.45, 4.56 | 11.33, 10.79, 10.89 |

By set, the search takes 0.79 on `unseen`, 0.90, 0.92, 0.82 and 1.07 on the four `reported` sets, and 1.12 on `mutants/*.patch`.

With the seed 26101 and `--cap 120`, all 30 mutants of the set `slowest` were found. `catch-up-makes-old-disk-only-voter` was found in none of these experiments.
A known gap: the generator seldom undoes a committed voter change with no write in between.

## Two scripts stay

Commit 62768eb2 replaced `addSplitWithLearners` by parts of a race, and merged `addRollbackOfNewLeader` into the other rollback during an election.
In 10,000 runs, the detections of `read-quorum-omits-outgoing-voters` fell from 71 to 1. Those of three guards against rollbacks fell from 3, 7 and 28 to 1, 5 and 21,
although their template was drawn more often. The first difference is clear and the others are weak. The next commit restored both.

## Guided runs stay, at 1% of the runs

A guided run repeats a prefix that has passed, so it can hardly reach the yield of a fresh run. But a script has no other way to go on from a recovered state, so
the code is needed anyway. Focused runs no longer propose I/O errors for them, which cost time at every storage call.
