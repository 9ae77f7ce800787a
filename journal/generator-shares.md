# Dividing a campaign between generators

## Problem

Every task of a night drew from one fixed mixture, which had been tuned on mutants of the bundled library. Nothing said whether a night
still found anything new. The report plotted recovered states, but nearly every run has a new one, so that line never flattens.

## A measure of new behaviour

These figures are from release 0.4.0, one campaign each. A node state was a set of 22 predicates from the model, and a cluster state a multiset of those.

| Runs | Library edges | Node states | Their transitions | Cluster states | Recovered states |
|---|---|---|---|---|---|
| 125 | 2,158 | 1,149 | 3,333 | 40,000 | 1,415 |
| 2,000 | 2,190 | 2,815 | 11,224 | 488,000 | 12,252 |
| 32,000 | 2,206 | 5,584 | 30,335 | 5,070,000 | 60,254 |

Edges saturate within a minute, and cluster states and recovered states never do. Node states lie between, but need the model's view at every claim.
An *event sequence* is the kinds of four successive state changes of one node. It needs only the events, has a bounded number of values, and
describes what deep bugs need: one activity that follows another before it has ended.

## Shares

Each task reports, for each generator, its counted work and the sequences and symptoms that its snapshot lacked. The merge credits each to the
first task in merge order, and the next snapshot carries the weights. So they are a function of the inputs, on a fleet too. CPU time would not be.

A weight is a base weight times the generator's recent discoveries over those that its work predicts, bounded to a factor of two either way.
The first 1,000 runs have fixed weights, which suit shallow bugs.

The first version had one set of weights and a factor of four. In 16,699 runs of the good library, it raised repeated races from 9% of the runs to 17%,
and lowered large sizes and cycles from 16% to 10%. But it lowered [histories](deep-search.md) from 12% to 7%, although they find most deep mutants:
a sequence of one node does not show how logs diverge. So the measure is a weak guide. The later runs now have base weights of their own, chosen with sight of
`mutants/deep/tuning`, and the bound is tighter. The gain of the adaptive factor alone was not measured.

On the good library, the later runs are then a third histories and a quarter repeated races. Mixed runs fall from 38% in release 0.4.0 to 14%,
large sizes from 12% to 4%, and cycles from 11% to 2%. A bug that only one of those reaches, and that survives the first 1,000 runs, takes that much longer.

## Splitting

A split run repeats a passing run up to a rare state, disturbs that node, and goes on. It lost twice, and is removed.

| Version | Detections for each CPU second, against fresh seeds |
|---|---|
| A prototype on 0.4.0: at the exact event, by rare combinations of node predicates, 60% of the runs | 0.70 (0.49 to 1.05) for the whole campaign on ten hard mutants; 1.8 on nine that its author had read |
| The same by rare branches of the library | 151 detections against 320 |
| Commit 75d84e1e: after the step with a new event sequence, eight runs each | 39 detections against 236, in 250 s each, on 25 hard and deep mutants. Their geometric mean is 0.30 |

A split costs as much as a fresh run, because it repeats its prefix. The prototype reached 26% more node states, and no more bugs. No campaign lasted over minutes.

## Guided runs

In release 0.4.0 they had 0.7% of the CPU time and made none of 679 detections. Earlier measurements gave them 0.2 to 0.5 of the mean yield.
Generated profiles now have none unless `search.guided_percent` is given, and their runs no longer propose I/O errors for them.
The code stays, because a script has no other way to go on from a recovered state.
