# Does the bug finding generalise?

## Problem

The search and the rules were built beside the 27 mutants of `mutants/`, so finding those proves
little. Users will reintroduce incidents that the checker has never seen.

## Method

A model wrote the 15 patches of `mutants/unseen/` from the library's source and the documentation
of the configuration and the disk. It had not read the explorer, the model, the simulator or the
rules. The patches were committed (3bc7d8c) before any of them ran, and each was then run once
against the baseline, commit b184dc7a52f48ebb3c3cfbebb0f989a1986ac8f1:

    ./crashpoint check --library JAR --fail-fast --runs 10000 --threads 4 --seed 1

The author did know the disk models and the kinds of fault, so this tests unseen bugs, not unseen
faults. One seed shows whether a bug is found, and only roughly how fast.

## Score before any change: 14 of 15

"Late" marks the 10 that need two faults, or that surface only after a recovery that looked right.
Runs are counted in whole rounds of at least 8.

| Mutant | Late | Runs | Rule |
|---|---|---|---|
| `earlier-term-entry-committed-by-count` | | 8 | `commit-without-quorum` |
| `install-keeps-diverged-configuration` | | 8 | `wrong-voters` |
| `recovery-keeps-only-newest-configuration` | yes | 8 | `wrong-snapshot-voters` |
| `split-batch-keeps-previous-term` | | 8 | `cannot-restart` |
| `snapshot-published-before-term-durable` | | 24 | `node-failed` |
| `torn-tail-repair-not-atomic` | yes | 24 | `durable-entry-lost` |
| `complete-temporary-snapshot-promoted` | yes | 32 | `incoherent-recovery` |
| `failed-log-sync-retried` | yes | 48 | `durable-entry-lost` |
| `sealed-size-stale-after-recovery` | yes | 48 | `cannot-restart` |
| `recovery-trusts-unsynced-tail` | yes | 168 | `cannot-restart` |
| `directory-sync-skipped-on-clean-start` | yes | 831 | `cannot-restart` |
| `torn-tail-left-in-place` | yes | 2,477 | `cannot-restart` |
| `appends-go-to-replaced-segment` | yes | 2,914 | `durable-entry-lost` |
| `superseded-local-snapshot-adopted` | | 4,559 | `wrong-snapshot-voters` |
| `catch-up-forgotten-at-restart` | yes | **missed** in 10,000 | |

## The miss

The rule existed and the schedule did not. `mutants/scenarios/catch-up-forgotten-at-restart.yaml`
fails `vote-for-stale-log` in 8 of 8 runs at that commit, and the good library passes it. It needs:

1. A saved entry that only a bare majority holds.
2. One holder loses its disk while no leader can reach it.
3. It learns a term from a peer, and restarts before it has caught up.
4. The lagging peer campaigns.

The generator drew a lost disk as a lone step, usually in a healthy cluster. The leader then repaired
the node within milliseconds, before its vote could matter. The kind of gap: a fault whose repair
is never delayed tests the repair, but not the guard that holds until the repair ends.

## What the hits showed

- Three were caught earlier than their header's harm, by a guard on a single step.
  `earlier-term-entry-committed-by-count` was expected to be the hardest, since the overwrite
  needs three leader changes; the commit itself is enough for the rule.
  `snapshot-published-before-term-durable` has a second effect that its author had not seen: the
  compaction overtakes a pending write's notice, which throws.
- `complete-temporary-snapshot-promoted` was caught for publishing a snapshot whose install it had
  never reported, before the power loss that does the harm. A library that syncs such a file and
  then publishes it would be safe, and must report the install as started once the file is
  complete.
- The three slowest hits all need something to happen *to a node that is in a particular state*: a
  truncation of what it has just recovered, an install during its own snapshot, a segment that
  fills behind a torn batch. Each ingredient is common, and the conjunction is left to chance.

## After the fix

The generator got an episode for each kind of gap (cf548b7): a lost disk that no leader can repair,
a node's own snapshot across an install, and follow-ups that truncate or extend a recovered log. At
a83da3c, with seed 1 again, all 15 are found. These figures are not blind, and other changes to the
search landed in between.

| Mutant | Runs before | Runs after |
|---|---|---|
| `catch-up-forgotten-at-restart` | missed in 10,000 | 96 |
| `superseded-local-snapshot-adopted` | 4,559 | 279 |
| `appends-go-to-replaced-segment` | 2,914 | 1,904 |
| `torn-tail-left-in-place` | 2,477 | 569 |
| `directory-sync-skipped-on-clean-start` | 831 | 354 |
| The other ten | at most 168 | at most 68 |

## A second set

Sixteen more were written in the same way, 13 of them late or in need of two faults, while chosen faults and
second crashes were tuned on the first 42. Nobody who worked on the search read them until both builds below
had run, with 5 seeds and at most 1,500 runs.

| Build | Found in all 5 seeds | Geometric mean of runs, on the ten that needed over 30 at first |
|---|---|---|
| 3dae82d, before that tuning | 13 of 16 | 188 |
| 8ebe3ac, after it | 14 of 16 | 38 |

With the default 15,000 runs, 8ebe3ac found the other two in all 5 seeds too, so its blind score is 16 of 16:
`unreadable-snapshot-deleted-at-recovery` in up to 4,045 runs and `term-change-unfreezes-log-during-install` in
up to 7,357. They showed two missing kinds: errors on reads, and a storage call that stays in flight across
an election (`chosen-faults.md`).
