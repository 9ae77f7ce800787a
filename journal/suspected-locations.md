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

## Why the rest is missed

- The patch removes code, and what remains has no branch, so coverage has no site in it.
- The faulty method queued a task, and no stack holds it.
- The bug wrote wrong bytes long before, in code that every run executes.
- Often only one run fails, so many rare branches tie.
