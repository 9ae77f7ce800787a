# Many faults in a run: chosen faults, second crashes and slow calls

## Problem

The search needed 3.5 times less CPU than `random` on the hard mutants, and the goal is 10. A guided
run tested one new state for the price of a whole run, and the first 40 runs of a JVM cost 9 seconds.
So either a cold run had to be cheaper, or a detection had to need about ten runs.

Unless a section says otherwise, figures are geometric means of the runs to the first violation, over
9 to 25 seeds in a warm JVM, with a miss at the cap counted twice. Differences below a factor of 1.5 are noise.

## Cheaper cold runs: nothing worked

Sixteen sets of JVM options, on seven machines, at 4 to 3,000 runs: a small initial heap, later C2
thresholds, earlier and later C1 thresholds, less C1 inlining, and no branch or call profiles. Less C1
inlining looked 25% better in the first batch and was equal in the second. Only C1 alone stands out: 2.9
against 6.4 seconds for 16 runs, but 104 against 68 for 3,000.

Starting in a C1 JVM and handing over to a second would save about 3 seconds of an easy detection and add
2 to 5 to every longer campaign. That would also slow `random`, which flatters the ratio. We did not build it.

Fewer open runs at the start (4 against 32) changed nothing by itself. It matters for chosen errors,
which learn from earlier runs (57 to 22 below), so the first rounds now hold one run.

## What each change gained

| Change | Mutant | Before | After |
|---|---|---|---|
| Probes crash their own recovery | `directory-sync-skipped-on-clean-start` | 370 | 6 |
| Errors chosen as a run goes, 16 a run | `compaction-after-failed-snapshot-save` | 108 | 57 |
| The same with 4 open runs; then 40 a run | The same | 57 | 22; 7 |
| 30 uniform crashes a run | `torn-tail-left-in-place` | 431 | 38 |
| Crashes chosen by unseen context, in their place | The same | 38 | 23 |
| Crashes chosen by what they leave, in their place | The same | 38 | 7 |
| An episode in which a deposed leader wins again | `appends-go-to-replaced-segment` | 528 | 61 |
| Even odds for rare complications, in all runs (half do) | `late-snapshot-discards-acked-suffix` | 553 | 191 |
| Slow calls across an election, in all fresh runs | `durable-index-not-lowered-on-truncate` | 153 | 8 |
| The same | `term-change-unfreezes-log-during-install` | over 700 | 15 |
| Errors on reads | `unreadable-snapshot-deleted-at-recovery` | 316 | 14 |
| Contexts ranked by their last three calls | `truncation-shares-sync-with-next-append` | 179 | 19 |

The first two rows landed in one experiment, and the episode came with more crashes. Choosing crashes by unseen
context was dropped before it was committed: mixed into a campaign it equalled uniform crashes (51 against
62). A further context level that probed each call sequence 16 times added nothing to the ranking (18 against 21).
Guided runs fell from half to a quarter, since a campaign of only guided runs was the worst (327 against 48 on
`durable-index-not-lowered-on-truncate`).

A chosen fault is injected through an observer and appended to the run's seed as an addressed fault, so
a trace is still a function of its seed.

## The opponent had been too weak

Most of the gain of the first chosen crashes came from their number. `random` with 4 to 30 crashes and up to
10 errors a run needed 16 runs for `torn-tail-repair-not-atomic` where it had needed 530, and 34 for
`torn-tail-left-in-place` where it had needed 1,134. Keeping the dense faults for one strategy would have
bought the ratio. They went into the shared generator, as did slow calls and read errors, and few mutants now
cost `random` 30 seconds. The benchmark keeps the old fault counts as `random-few-faults`.

All uniform faults used to be armed at the start, so 30 of them made one burst in which nothing was
committed. They are now armed episode by episode. Chosen faults wait for the first saved entry, and are limited to
two a step, for the same reason.

## Shrinking dozens of faults

An address holds the incarnation, so removing one crash moved every later fault of that node out of reach.
On 14 of the harder mutants the median shrunk finding had 8 faults, and the worst 77. In order:

1. Faults are anchored to a step and a count of calls at their site. The median fell to 3.
2. The last faults of the violating node are tried alone; then one of them is put on every voter at
   random calls, and probes look for the last crash.
3. A site includes the previous call, because sampled probes missed a narrow window among calls of one kind.

The median is now 2 on those mutants. About one first finding in twelve still keeps over 10 faults when
the budget ends, mostly where the bug needs no fault and the faults only made its timing. A campaign without
`--fail-fast` shrinks its shortest example, not its first. Three times the budget took the findings with 10 or more
faults from 11 of 70 to 8 on the seven worst mutants, so the budget stayed.

## Fixed scenarios

`exhaustive` found three mutants that the default missed. Keeping the script's later steps in one follow-up,
and choosing faults in the others, left two different ones. Both need a crash that recovers to a known
state but delays the script, so that its snapshot meets a joint configuration. The future of a fixed scenario
depends on the node and the step, so its signatures now include them. No mutant is left.

## A legal variant that had stopped being legal

The denser faults raised `no-progress` in 5 of 10,000 runs of `alternating-hard-state-files`. The checker was
right. The library's recovery had stopped rewriting the hard state, so the variant could act on an in-place
write that a kill had left unsynced, and lose it in a later power loss. The variant now rewrites it.

## The ratio

The benchmark ran twice. With seeds 301 to 310, before contexts were ranked by their last three calls, the
factor over `random` on the two hard mutants was 4.9 (13.1 against 64.1 seconds). With seeds 401 to 410,
after it, it was 15.8. The ranking was found by studying one of those two, and `random` was unluckier in
the second set, so the figure for the five hardest in `docs/search.md` says more about a new bug.
