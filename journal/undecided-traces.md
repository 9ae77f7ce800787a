# Traces that passed although they held a violation

## Problem

`validate` skipped every file whose name did not end in `.ndjson` or `.trace`, and a voter without a file still passed. With only
the `crashed` records removed, it passed 5 of 7 traces of `earlier-term-entry-committed-by-count`: the earlier leader's lost tail
might hide a commit, and that was taken as an excuse.

## Options for the commit

| Option | Outcome |
|---|---|
| Count the acknowledgements that followers sent, to show that the hidden commit had no quorum | Not built. It fails whenever the leader died with a quorum's acknowledgements in flight |
| Only call the trace inconclusive | Not enough: the trace does hold the evidence |
| Require a message that can have announced the commit (chosen) | 20 of 20 rejected without `crashed`; lost tails: 160 of 200 rejected, 40 inconclusive; 1% drops: 37 of 199 rejected, 162 inconclusive; none passes (`SEED=12`, 400 runs) |
| The same rule in the ordered model | Not built. An adapter that reports a commit index late would raise a false alarm in campaigns |

The chosen check is stricter than the ordered model in one case: the leader counted copies of an entry that an earlier leader had
in fact committed, unannounced, in a gap. The ordered model accepts that commit because the entry is saved. The library still has
the bug. A case of `GapLengthTest` encoded the old excuse, and now has the heartbeat that makes the excuse real.

The check keeps message ids, so it runs as a further pass and only for such a commit. Correct libraries almost never make one.

## Siblings

Running every altered trace of `RuleTest` without an order and without `crashed` showed ten passes. Two were data loss: a lost
tail might hide a truncation. Reading the rules gave the others below. The principle: an observed event that only an unobserved
fact excuses, with no evidence for that fact, is undecided.

| Was a pass | Now |
|---|---|
| A lost uncommitted entry, with no conflicting leader in the trace | Inconclusive |
| A loss on a disk of unknown origin | Inconclusive |
| A conflicting vote after a lost disk, at an unknown time | Inconclusive |
| A fourth vote of unknown origin, which was not checked | Up to 20 are checked; more are inconclusive |
| A lost promise that a restart's 101st message shows | No limit |
| A leader acknowledges, applies, reads or snapshots its own entry before it commits it | Violation |

Eight altered traces still pass without an order and crash records. Each is explained by the end of a file or a lost tail, or
needs the order of two nodes: a follower that treats an entry as saved that no leader is seen to commit, a read that misses
another node's reply, a recovery that returns more than was recorded. Live clusters' files end at different times, so calling
these undecided would leave few real traces that can pass. Recording the commit index in messages would decide the first kind.

Cost on good traces of `raft` (`SEED=21`, 500 runs): no false alarm; inconclusive are none at 1% drops, 6 at 10%, 12 at 30% and 1 with
bursts, mostly because the `started` of a replaced disk was dropped.

## Packages

Rules used to call the gap code, which called the rules. `GapTracker` now runs before and after the rules, so `rules` does not
depend on `partial`. The rules still read "unknown" from the state (a null tip, `Model.complete`): removing that would need
a second copy of each rule.

Speed was not shown to hold. In two paired runs on a busy machine (`SEED=3 benchmarks/validation/run speed 30`, 588,000 events, median
CPU ms, before and after): ordered 31 and 28, then 21 and 29; unordered 95 and 108, then 70 and 113; 30% dropped 220 and 262, then 152
and 195. The old code alone differs by 45% between the runs, but the unordered validation was slower in both. The cause is not
profiled; the candidates are the second dispatch in `GapTracker` and the indirection of the split state.
