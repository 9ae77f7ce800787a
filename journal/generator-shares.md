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

A weight is the default times the generator's recent discoveries over those that its work predicts, bounded to a factor of four either way.
The bound is needed because a leak or an overflow shows in no sequence. The first 2,000 runs keep the defaults, which were tuned for them.

## Guided runs

In release 0.4.0 they had 0.7% of the CPU time and made none of 679 detections. Earlier measurements gave them 0.2 to 0.5 of the mean yield.
Generated profiles now have none unless `search.guided_percent` is given, and their runs no longer propose I/O errors for them.
The code stays, because a script has no other way to go on from a recovered state.
