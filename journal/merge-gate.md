# The merge gate: did this change add a bug?

## Problem

Every real library has old bugs. On Ratis, with all 50 findings of a campaign muted, a gate of 100 runs rejected a correct one-line fix with five
unmuted findings, of which at least three occur on the old build. The next night had 23 "new" findings.

## Rules tried on a prototype

The old Raft build had four mutants, in 0.1% to 13% of 1,000 runs. There were 21 harmless edits and 19 regressions of it and of MicroRaft 0.9, each with one campaign of 200 runs.

| Gate | Harmless: blamed | Undecided | Regressions: blamed | Undecided | Passed |
|---|---|---|---|---|---|
| Mute every signature of the old campaign | 3 | 0 | 19 | 0 | 0 |
| The same, from only 200 old runs | 10 | 0 | 19 | 0 | 0 |
| A sequential test of the failure rates of variants | 2 | 10 | 11 | 8 | 0 |
| Does the old build show the signature at all? | 0 | 0 | 16 | 3 | 0 |

Rates blame legal edits. Such an edit really changes the rate of an old bug, and shrinking fits a scenario to the new build. With
`leader-syncs-before-sending`, an old bug failed 34:8 and 15:1 (new:old). Another shrunk run of it failed 12:0, and in none of 600 further variants on the
old build, although the old campaign had that signature 133 times. No significance level corrects that. Release 0.2.0 had tried a count of variants too: see
[hidden-bugs.md](hidden-bugs.md).

The last rule was chosen after seeing these pairs. It did not decide Ratis: variants reproduced ten findings once in 81 tries on their own build.

## Design

Each step is a task, and each depends only on sums of earlier ones, so threads and workers do not change a status.

1. The Shrink task first replays the finding's runs on the old build. A finding that shows there is not shrunk.
2. Rounds of 1, 3, 8 and 16 batches run 32 variants each on both builds. Each build places the faults at its own storage calls.
   Blame needs two rounds, so that the old build gets 128 variants even if the first twelve all fail on the new one.
3. If a finding is still unknown on the old build, the campaign is repeated there with three times the runs. The 12:0 above shows why variants are not enough.
   Only a suspicious change pays for it, and it stops once it has shown every finding.

Four cases would blame an old bug although no run of the old build has its signature:

| Case | Answer |
|---|---|
| A renamed method changes the signature | The same trace with the same kind of cause on the old build counts as the finding, [unless variants contradict it](#an-equal-trace-is-not-enough) |
| A fix uncovers a bug that the fixed one had hidden | An old run that ends at another bug is repeated with that bug's masks. If it has none, the pair is discarded |
| The builds diverge, so that the old one ends at the hiding bug in other variants than those that fail on the new one | No blame if findings that the new build lacks end a quarter as many old runs as there are blaming variants |
| A renamed file gives only some runs of an old bug a new signature | No blame if the variants show another finding with the same symptom over twice as often on the old build |

Rejected:

- **Mutes in a gate.** A night's pattern such as `no-progress: *` would let a regression exit with 4.
- **`--fail-fast`.** It would stop at the first old bug.
- **Rerunning every finding of the baseline.** One that was recorded on the old build can only be pre-existing. The others are rerun, which catches a reverted fix.

## Trial

`benchmarks/gate/run` on a machine with three times as many busy threads as cores. The author of the gate chose the pairs, so this is no blind score, and it is far too
small to show one wrong answer in 100. The Raft pairs are the first ones of `benchmarks/gate/raft.txt`, and its last three. The MicroRaft and Ratis pairs are one-line edits.

| Library | Runs | Version of the rule | Harmless edits and fixes: exit status 4 | 3 | 1 | Regressions: exit status 1 | 3 | CPU seconds |
|---|---|---|---|---|---|---|---|---|
| `raft`, four old bugs | 200 | First | 11 | 0 | 1 | 7 | 1 | 48 to 270 |
| `raft`, another seed or other pairs | 200 | Final | 5 | 3 | 0 | 2 | 0 | 54 to 134 |
| MicroRaft 0.9 | 200 | First | 3 | 0 | 0 | 2 | 0 | 59 to 153 |
| Ratis 3.3.1 | 30 | First | 3 | 0 | 0 | 2 | 0 | 188 to 949 |
| Ratis 3.3.1, with a baseline of 60 runs | 30 | Final | 1 | 0 | 0 | 2 | 0 | 142 to 571 |

No regression exited with 0 or 4. Three of the four on Ratis were reverted fixes, of R1, R2 and R9. The final rule ran after the random draws became keyed.

**The wrong answer.** `live-files-hard-linked` gives the last segment the second name `current`. An old missing sync then had the signature
`unsynced-write of current`, which the old build cannot have. The guess that a renamed signature always disappears from the new build was wrong: the old one
remained in 4 runs. In a repeat, 372 variants showed the new signature 106 times on the new build, and the old signature 71 times on the old build and never on the new.
24 pairs still blamed, probably because each build places the fault at its own calls. The fourth case above came from this, and the pair is now undecided. Its first
campaign also had a `FileAlreadyExistsException` in the added code, which is a real failure of that combination of patches.

**The other undecided pairs.**

- `files-linked-and-prefetched` really fails after an interrupted backup. The failure needs a crash at a storage call that the old build does not make, so all 111 pairs were discarded.
  A bug behind a new storage call is thus undecided if its fault is a step, which variants do not move.
- The fix of `self-vote-not-durable` left two old bugs with one run each, which neither the variants nor 600 runs of the old build showed.
- The stall of `transfer-flag-survives-step-down` recurred in none of 78 variants on its own build.

Rare old findings are the usual cause of status 3, and a night of the old build is the remedy. In the Ratis fix of R2, replays decided 13 of 17 findings, variants 3, and the search of the old build 1.

Not measured: whether starting with the changed code finds a regression sooner. [focused-runs.md](focused-runs.md#changed-code) has the only trial of that mechanism.

## A blind score

An independent model tester wrote eleven pairs before reading the gate's code, and ran them at commit bdb8a8b8 with 200 runs and one seed each.
Both builds had `segment-rename-without-dir-sync`, `zero-filled-tail-treated-as-damage` and `snapshot-without-segment-refused`, which end about 80% of the runs.

| Change | Expected exit status | Blind |
|---|---|---|
| Two classes renamed, and the election timeout raised by a quarter | 4 | 4 |
| The exception class renamed, and that timeout | 4 | 4 |
| Error messages reworded, and the log's sync doubled | 4 | 4 |
| That timeout and that sync | 4 | 4 |
| Four methods renamed, and that sync | 4 | **3** |
| The fix of `torn-tail-treated-as-fatal`, which hid an old bug | 4 | 4 |
| The fix of `ack-before-log-sync`, likewise | 4 | 4 |
| `leader-counts-own-unsynced-entry` | 1 | 1 |
| A vote is sent before it is durable | 1 | 1 |
| Truncation does not sync the directory | 1 | 1 |
| A class renamed, and recovery refuses a log that ends before its snapshot | 1 | **4** |

The doubled sync changes every trace, so nothing links the renamed signatures to the old ones. That is the documented limit.

## An equal trace is not enough

The regression above was in 94 of 200 runs, and passed. The first guess was that the digest, which omits an exception's text, had made two different
exceptions equal. That can happen, but here both builds threw the same one: 3 of 32 variants ended at the old bug, with one trace.
Attribution probes the earlier crash points of such a run, and on the new build it found the regression there. So a run with the regression's signature had the
trace of an old violation, and one such run outweighed all variants that blamed the new build. The rename was irrelevant: a script without it passed too.

Now an equal trace only proposes an old signature, and only one with the same kind of cause, such as `crash-window after rename`. The finding is pre-existing if:

- no replay of its runs passes on the old build, or no variant blames the new one; or
- the old signature is absent from the new build's variants, and ends a quarter as many old runs as there are blaming variants.

Otherwise it is undecided. It is never blamed, since a rename with a change of timing gives the same picture.
Comparing whole signatures was rejected: a rename or a reworded message changes any part but the start.

With this rule and the same seeds, that regression exits with 1. The other four pairs with a rename or a rewording, and the fix of the torn tail, keep their status.
The script without the rename is undecided, since there the regression precedes the old bug in every run and seems to replace it.

Three further pairs ran only with this rule. The reverse of the renamed regression, and the fix of `log-dropped-before-snapshot-durable`, exit with 4.
That mutant as a regression exits with 3: an old bug in the same crash window ends most of the old build's variants.

## The time limit

Comparisons used to ignore `--time-limit`. They now end with it, on one machine and on a fleet. A search without a run count would use all of that time, so it gets a fifth:
the search of the old build needs three fifths. The share is derived, not measured.
One gate with `--time-limit 60s` on two threads made 80 runs, and blamed a regression after 31 s.

## A larger blind score

An independent model tester wrote the pairs before reading the gate's code, and ran them on a copy of commit 4c00fefb, with 200 runs, one thread and one seed each.
A script combined 31 edits of `raft/` (timing, batching, message counts, extra syncs, renamed classes, methods and files) with four old bugs, drawn from `mutants/` for each pair.
Fixes and regressions were drawn from there too, without a check that 200 runs can find them. Five fixes removed a frequent bug that hides others.
MicroRaft 0.9 had its real bugs, and got small edits, fixes of M3, M4 and M8, and three regressions. The patches and the script are not committed.

The plan was 100 harmless pairs and 30 regressions. Other work took most of the six cores, so only these started, in an order that was fixed beforehand:

| Library | Change | Exit status 4 | 3 | 1 | Stopped unfinished |
|---|---|---|---|---|---|
| `raft` | Harmless edit | 36 | 2 | 0 | 0 |
| `raft` | Fix | 10 | 0 | 0 | 0 |
| MicroRaft | Harmless edit | 8 | 0 | **1** | 2 |
| MicroRaft | Fix | 3 | 0 | 0 | 0 |
| `raft` | Regression | **3** | 0 | 8 | 3 |
| MicroRaft | Regression | 0 | 0 | 3 | 0 |

So 57 of 60 finished harmless pairs exited with 4, and 11 of 14 finished regressions with 1. The goals are 95% and 90%, with at most 1% blamed.
With only the first compiler and a heap of 1 GB, a harmless pair took a median of 57 CPU seconds (23 to 396), and a regression 149 (33 to 489).
Four of the five unfinished gates had run for over 13 minutes, so these figures omit the most expensive ones.

- **The blamed edit** is [below](#one-seed-is-one-sample).
- **The passed regressions** were not found by the search: no finding was absent from the old build. Two are `previous-format-rejected-after-upgrade`,
  which needs a campaign with `upgrade_from`. The third is `read-error-treated-as-end-of-log`, beside an old bug in 146 of the 200 runs.
- **The undecided edits** each rename a file or extract a method, and also change the trace. The gate names an old signature that each finding may be, but cannot prove it.

**Ratis has no score.** A history of 20,000 runs at idle priority reached 653, in 1,130 CPU seconds. One gate without a history, of the fix of R2, was stopped after 66 of its 200 runs
and 870 CPU seconds, when it had made 522 comparison runs. Only the scripts of four example findings were gated as reverted fixes, with one run each and after the fix below.
R1, R6 and R9 exited with 1, in 43 to 66 CPU seconds. The script of R2 passed with the gate's seed, so that gate exited with 0.

## Staged triage and steering in a gate

A gate never refines. It shrinks briefly only a finding that the old build has already shown, so [staged triage](staged-triage.md) changes no status.

[Steering](known-bugs.md) changes which seeds both searches draw, but no replay, variant or run of the changed code. For a trial, the old bug ended nearly every run with one value of `segment_bytes`,
and a missing sync needed the same value. Half of the runs drew it.

| Runs | Runs that end at the old bug | The missing sync as a regression | The fix of the old bug, which uncovers it |
|---|---|---|---|
| 200 | 97 | In 1 run; exit status 1 | Exit status 3 |
| 800 | 245 | In 4 runs; exit status 1 | Exit status 3 |

Both fixes were undecided because of one run of `wrong-restore`, for which no run of the old build passed. A rarer missing sync behind that value was not found in 200 runs, with or without the old bug.
Steering had little effect on 200 runs. In a longer gate, a regression that needs the avoided trait can get as few as a fifth of its runs. That is a cost in detection, like that of a mask.

## One seed is one sample

MicroRaft's election noise was raised from 100 to 150 ms. The gate blamed that edit for `no-progress: vote requests are rejected`, with 17 of 332 variants against none.
30% of the variants of a finding with a fault keep its seed. A repeat with 256 variants of the shrunk finding separated the two kinds:

| Variants | Count | Fail on the new build | On the old build |
|---|---|---|---|
| With the finding's seed | 66 | 26 | 0 |
| With a fresh seed | 190 | 3 | 0 |

The search had selected that seed for its timing on the new build. Moving the fault changes the trace digest but not that timing, so counting digests counted one sample many times.
The prototype had noted that such variants have no error bound, and relied on the search of the old build. That search misses a bug which is in one run of several hundred.

Blame now needs twelve different seeds. The gate of that finding's file then continued to further rounds, where a variant showed the bug on the old build: exit status 4.
Variants still keep the seed as often as before, since one of them may show the finding on the old build. The rules for renamed and hidden findings still count traces, so that fewer seeds cannot make a finding pre-existing.

The expected cost was that races, which suit one seed, would be undecided. It did not appear in the one trial: all four findings of `checksum-instance-shared-between-threads` are still introduced,
one of them only in the last round. The reverted fixes of R1, R6 and R9 on Ratis are too.

## The whole score

[A day on a fleet](day.md#the-blind-score) has the score of 160 new pairs, including Ratis with its history.
