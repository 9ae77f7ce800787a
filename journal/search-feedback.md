# Feedback and mutation lost to fresh seeds

## Problem

On unseen bugs the default search was no faster than `random`. The plan was that of coverage-guided
fuzzers: find rare features, keep the runs that reach them, and mutate what follows.

## A set to tune on

Nineteen narrow variants of catalogue mutants were written with sight of the checker, and screened with three seeds
and 80 CPU seconds. Six took under 15 s with every strategy and were dropped. Four were found by no strategy. One was later; three
were dropped because nothing shows that they are harmful: `install-skips-wait-for-durable-log`,
`snapshot-of-earlier-leader-accepted` and `truncation-removes-one-configuration`. Commit c9a0019 has all of them.
The other ten are `mutants/narrow`. `random` needs over 60 s for only about half of these.

## What was built

Commit c9a0019 has it.

| Part | Design |
|---|---|
| Model states | At each infrequent event: the node's last four event kinds; its promises; its relation to its peers; and for votes and chunks, how the message's term and index compare with its own |
| Branches | Both directions of each conditional jump of the library, and its handlers |
| Comparisons | For each comparison of two numbers: equal, off by one, or further apart, in each direction |
| Rarity | A run reports a feature only at a geometrically drawn level that the campaign lacks, so n known levels mean about 2^n hits, and results stay small |
| Schedule | The next mutation goes to the feature with the least product of hits and mutations |
| Mutations | After the rare prefix: insert up to four steps; let the generator continue with other random numbers; or exercise the node. Mutated runs get new chosen faults |

## Ablations

One pinned core a trial, on virtual machines whose processors differ by up to a factor of 2. Geometric means of search CPU
seconds; a miss counts twice the limit.

First round: the 21 of 27 candidates that some variant found, three seeds, 80 s, 40% mutated runs.

| Variant | Seconds | Found of 81 | Runs a second |
|---|---|---|---|
| `random` before | 26.6 | 48 | 58 |
| `random` with swarm runs and branch probes | 29.6 | 45 | 45 |
| The default before | 22.0 | 52 | 37 |
| With swarm runs and branch probes | 23.9 | 54 | 31 |
| And mutation by model states | 23.6 | 53 | 26 |
| And mutation by branches | 25.0 | 52 | 29 |
| And mutation by comparisons | 24.6 | 54 | 26 |

I guessed that mutated runs were too expensive, and the bugs too easy for feedback to learn. So a mutated run ended 20
steps after its branch, short prefixes were preferred, and the second round took the 12 hardest mutants, four seeds, 140 s
and 50% mutated runs. Only the last row has branch probes.

| Variant | Seconds | Found of 48 | Runs a second |
|---|---|---|---|
| `random` | 50.9 | 41 | 58 |
| The default without mutation | 53.7 | 42 | 41 |
| Mutation by model states | 77.2 | 32 | 46 |
| Mutation by branches and comparisons | 92.1 | 33 | 38 |

| Mutant | `random` | Default | Model states | Branches and comparisons |
|---|---|---|---|---|
| `confirmation-of-earlier-incarnation-accepted` | 32 | 20 | 49 | 35 |
| `confirmed-before-entry-commits` | 42 | 85 | 113 | 135 |
| `emptied-segment-not-synced` | 99 | 28 | 39 | 37 |
| `install-keeps-configuration-at-next-index` | 35 | 61 | 77 | 78 |
| `install-not-rechecked-after-last-chunk` | 68 | 63 | 197 | 280 |
| `install-of-joint-snapshot-keeps-configuration` | 104 | 116 | 280 | 280 |
| `long-truncation-shares-directory-syncs` | 107 | 40 | 51 | 66 |
| `restart-keeps-confirmation-entry` | 42 | 67 | 105 | 119 |
| `snapshot-published-during-install` | 74 | 162 | 193 | 201 |
| `term-change-unfreezes-log-during-install` | 30 | 24 | 21 | 37 |
| `truncation-lowers-only-first-pending-write` | 28 | 42 | 34 | 66 |
| `truncation-lowers-only-last-pending-write` | 32 | 64 | 65 | 90 |

Swarm runs were never measured alone: the first round's variants with them also paid for branch probes, and
found about as much in a sixth to a fifth fewer runs a second.

The guess was wrong: the loss is about what giving half of the fresh runs away would cost, so the mutated runs found
next to nothing. My reading, not tested: most of these bugs need a coincidence within one step, such as a truncation while
two writes are pending. The state before that step is common, and a run that reaches the coincidence fails at once. There is
no rare intermediate state to keep. Campaigns of hours were not measured.

All three signals and the mutations were removed. Favouring changed code, and replacing the step templates, would have
rested on them, and were not built.

## The cost of probes at every branch

Runs in 60 s on one core, with and without them, on four machines: 1,014 and 1,730; 1,145 and 1,389; 1,851 and 2,073;
433 and 579. Only handlers, storage calls and branches in code with a recovery-like name keep a probe, for the report.
Their keys stay out of digests and plans, because a static cache in a library makes them depend on earlier runs.

## Speed

The profile of small runs is flat: no method has 4%. A run has about 10,000 events and 4,500 storage calls, and probes take
a fifth to a quarter of its time. A regular expression that was compiled at each `open` took 3%, and is gone. The rate was not doubled.

Compiler and heap options, as runs in 60 s relative to the launcher's, geometric mean of four machines: C1 only 0.87; less
inlining and loop optimization 1.01; the same with earlier thresholds 1.08; later thresholds 0.70; the serial collector with
a 48 MB young generation 1.05; a 512 MB young generation 0.92. The noise is about 20%, so none was taken.

The kernel's share on a large machine was page faults: the parallel collector aims at 1% of the time, and grew its young
generation to 7 GB. 1,500 runs on four threads of a busy 125 GB machine, single runs unless two are given:

| Option | User seconds | Kernel seconds | Heap |
|---|---|---|---|
| None | 74.4, 73.5 | 20.7, 17.1 | 8.0 GB |
| Four collector threads | 72.8 | 11.6 | 8.0 GB |
| No start-up supplement | 68.3 | 15.3 | 4.0 GB |
| **`GCTimeRatio=19`** | 74.5 | 9.5 | 2.5 GB |
| `MaxNewSize=1g` | 73.3 | 4.7 | 2.3 GB |

The last is best, but would leave no old generation in a small heap, and the launcher does not know a container's limit.
