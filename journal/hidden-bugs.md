# Later bugs behind a mute

## Problem

Two pairs of mutants, each with the first one's findings muted, exited 0.

- Without a baseline: `self-vote-not-durable`, then a recovery that forgets votes for peers. Both patch `HardState`, which the cause does
  not name, so both had one id. 99 of 100 runs violated.
- With a baseline: `full-segment-not-synced-at-rollover`, then also a log that is not synced from index 20 on. The comparison did
  find the new bug. Its shortest run kept 22 steps, so a second run was shrunk, and that run still had the muted id.

Reading the comparison showed four more gaps, which no pair was built for. It took the first 2,000 runs, and one run of an included file.
Any violation on the old build excused a run, also that of another bug. Only the three shortest runs were tested, which after an edit that
shifts schedules are those of the frequent old bug. A muted finding that one night did not reach lost its first build.

## The code in an id

Wrong guess: that 2,862 of 2,862 separated pairs showed the hash to be wide enough. Most pairs differ in their signature anyway.
The direct measure computes a mutant's most frequent id with the correct library's code: if it is the same, any mute with that
signature can hide the mutant. That held for 32 of 93 mutants, and two bugs of `reported-2` in reads had the same id.

Choices were compared on the class graph, with an earlier dump. "Kept" is the share of all patches that touch no covered class.

| Cause | Covered classes | Bugs inside | Kept |
|---|---|---|---|
| Crash window | Named | 13 of 21 | 82% |
| | And all that access files | 17 | 65% |
| | And the neighbours of the file's owner (chosen) | 21 | 53% |
| | Named, and all their neighbours | 21 | 40% |
| Missing sync | Named | 6 of 8 | 85% |
| | And the owner's neighbours (chosen; after a restart, all that access files cover the eighth) | 7 | 61% |
| No repair | Named | 6 of 25 | 95% |
| | And their neighbours | 24 | 46% |
| | All that access no file (chosen) | 25 | 30% |

As built, 1 of the 93 lay outside, a wrong restore in protocol code. Wrong content now covers the whole library.

The whole library for every cause would close the gap, and end every mute at every edit. No id can do both: a mute holds only the
id, so an edit either changes it or goes unnoticed. Only the old build can tell, so a campaign without `--baseline` now takes it
from its output directory, and the example's merge gate restores the night's. A per-user cache of builds was rejected as hidden state.

## Contexts

Shrinking every differing run would cost seconds a run. A context lets one run stand for others. Candidates were compared on up to 50
violations of each of 93 mutants, which give 26 ordered pairs with a common signature.

| Context | Pairs in which the second has a context of its own | Share of its runs | Contexts a finding |
|---|---|---|---|
| Symptom | 8 | 20% | 1.5 |
| Symptom and all stacks | 14 | 42% | 2.8 |
| And the last storage call | 18 | 44% | 5.8 |
| And the last message or timer | 21 | 48% | 7.9 |
| And the last change of role, vote, voters or history (chosen) | 20 | 52% | 7.6 |

Three of the other six pairs are stalls, which have no stack. The three shortest runs are still tested for such pairs.
Testing all contexts took 268 s on one pair where three runs had taken 73 s, so the comparison stops at its first proof.

## Fewer ids for one bug

The 41 shrunk findings of two Kafka campaigns were attributed again.

| Change | Ids fewer |
|---|---|
| A recovery is attributed to its first error that suffices, not to its last error | 5 |
| Bytes that a failed sync discarded are one cause, whatever relies on them first; the trial keeps them in the page cache | 1 |
| A fallback in the method of the failed call has one key in and after a recovery | 1 |
| 24 error-free variants look for a window that an unrelated error precedes | 0; not measured alone on unshrunk runs, which have more windows |

A key also omits the file role when the call site is known, which joins a local and a received snapshot.
Joining the symptoms of one window was rejected: it would join K7, K9 and K17, and K6, K10 and K19.

K1 still has three further ids, each for an error in the recovery that then enters its window. Trying the variants for those too moved
8 of their 19 runs to K1, at 0.4 to 8 s a run, and removed no id; it was not kept.

## Variants excused a run that was not shifted

An independent check repeated the first pair with the output directory kept, and got exit status 0. Nine runs passed on the first build, but for each
some variant made the crashed node a candidate, and so showed the old bug. Variants exist only to excuse a shifted schedule, and these traces were equal
up to the violation. Such a run is now a proof by itself. A prototype of the rule proved nothing in 1,607 violating runs of two mutants under three legal edits.

The same pair with a legal edit that shifts every run still passed. Counting the failing variants separates them: 11 to 18 on the first build against
79 to 89 on the new one. With the legal edit alone, the counts were 63 and 63, 52 and 51, and 64 and 76. An excess of 36 is now a proof. The price is up to 64
attributions for each tested run, where one sufficed. This was measured on that pair only, and nobody else has checked it.
