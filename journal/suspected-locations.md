# Suspected locations

## Problem

With the directory sync of `HardStateFile` deleted, the report never named that class. The lost rename runs in `TemporaryFile`,
from a task queue, so its own stack does not either. The stack that created the renamed file does.

## Options

Branch counts and stacks of 111 findings of 55 mutants were dumped once, and rankings compared on that dump. A hit is a patched
method among the first three of a mutant's most frequent finding. These figures are tuned, not blind.

| Ranking | Storage, of 29 | Other, of 26 |
|---|---|---|
| Stack position plus the Ochiai coefficient, first guess | 18 | 7 |
| Weights by coordinate search, with Ochiai or with failing share times (1 - passing share)^4 | 19 | 11 |

The second formula was kept. A method that occurs in the stacks of four or more file roles or claim types is a helper, and is
skipped. The stacks of the last write before a missing sync, and of the last change of history before `wrong-voters`, were added
afterwards, and the weight of an exception that only detects a lost write was lowered.

## Recency instead of coverage

That ranking scored 8 of 20 blind. The search probes only the branches of recovery code, so protocol code had no spectrum; and nearly
every run executes nearly every method, so "executed or not" says little. A second copy of the library now has a probe at every branch and
method entry. The measure is how many events ago a branch ran, at the events of the cause, against the same kind of event in passing runs.

Features of 90 findings of 79 mutants were dumped once. A softmax model was fitted by forward selection, and scored by eight-fold
cross-validation over mutants; the selection saw all of them.

| Features, cumulative | Storage, of 38 | Other, of 41 |
|---|---|---|
| Recency | 24 | 18 |
| Size of the method | 20 | 27 |
| Rarity in ordinary runs | 22 | 27 |
| Class on a stack | 25 | 24 |
| Syncs a file, for a storage cause | 26 | 24 |
| Stack of the failed call | 25 | 25 |
| Recency of a callee | 26 | 27 |
| Recency on the violating node | 27 | 28 |
| All of about 90 candidates | 22 | 24 |

Two weights are not fitted. The stack of an unsynced call has 8: values from 1 to 8 give the same hits on the dump, and with 1.2 Ratis's
election code outranked its unsynced rename. A preemption that the run needs comes first.

## Why the rest is missed

- The patch removes a call from a method that is on no stack and runs in every recovery or every term.
- The bug wrote wrong bytes long before, in code that every run executes.
- The methods of one rare operation, such as an install, all have the same recency.

## Changed methods

The dump's 90 features were exhausted, and the misses above leave no trace in a run. A night has other evidence: the lines that changed
since its baseline. An executed method with such a line gets the weight 8, which is not fitted. The benchmark has no baseline, so its
figures do not include this; with one, a single patch would be found trivially.
