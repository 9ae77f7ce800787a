# The CPU time of an easy finding

## Problem

A warm JVM meets an easy bug in under a second, yet `check --fail-fast` took 17 CPU seconds. A profile of eight mutants with C1
alone, in mean seconds and without the confirming JVM: locating 3.9, shrinking 3.8, search 1.6, compiling 0.9, the command line,
configuration and report 0.6. We had expected class loading and linkage to lead; together they took 0.9.

Triage was tuned on the first findings of 72 mutants (the catalogue, `unseen` and `reported`, seed 702), in one warm JVM. Runs and
events are geometric means. These figures are tuned, not blind.

## Shrinking

| Variant | Runs | Events | Mean steps |
|---|---|---|---|
| Before | 114 | 134,000 | 5.1 |
| Attribute only the result; skip repeated edits; abandon a trial at twice the events; halve lists of settings | 71 | 84,000 | 5.3 |
| The same with a budget of 2 million events, not 3 | 70 | 83,000 | 5.4 |
| That, with all settings and counts simplified first (rejected) | 69 | 82,000 | 5.8 |
| **The second row, and fewer moves of the last fault after 16 failures** | 68 | 83,000 | 4.8 |

The four changes of the second row were not measured apart. In two traced findings, attribution made 23 of 69 and about half of 173 runs.
An edit can keep the symptom and change the cause. The shrinker then bisects its accepted runs, and attributes every later trial.

The budget had not counted attributions, and had counted a livelock as an eighth of it at most. Both now count, and a trial
must fit into what remains. A limit in seconds would be tighter, but the finding would then depend on the machine.

On 15 Ratis findings the events fell from 134,000 to 58,000, and the mean steps from 28 to 25. Four keep 50 steps or more in both.

## Locating

A hit is a patched method among the first three, of 72.

| Variant | Events | Hits |
|---|---|---|
| Before: 24 ordinary runs, up to 20 failing ones | 197,000 | 43 |
| 20,000 ordinary events, 5 failing runs | 21,000 | 40 |
| Without the unshrunk example | 13,000 | 38 |
| 8 reseeded failing runs, against 38 hits with 3 | 26,000 | 38 |
| The shrinker's passing trials as spectra, against the same 38 | 41,000 | 42 |
| Ordinary runs cut at 4,000 events, and two of them may count as failing | 19,000 | 42 |
| **The same, with rarity in passing edits and more weight on size** | 20,500 | 41 |

The two weights of the last row each gave 2 or 3 more hits on dumped features, and none with the final shrinker: such differences are noise.
Reusing the shrinker's trials was the plan. It was measured by replaying them, and gave no more hits than short ordinary runs, so
the shrinker does not know about spectra. About 0.4 s of the rest is loading and warming the instrumented copy.

## The JVM

Ratios of whole-process CPU time on three mutants. The variants shared one core at the same time.

| Change | Ratio |
|---|---|
| **C1 alone** | 0.80 |
| **A young generation of 48 MiB at first**, which halves the kernel time | 0.94 |
| C2 thresholds ten times higher | 0.99: profiling code costs as much as C2 saves |
| A static class-data archive, which also holds picocli and ASM | 0.98, for 5 s more at the first start |
| No huge pages | 1.06 |
| With C1 alone: the serial collector; less inlining; later thresholds; `-Xbatch` | 1.01; 1.03; 1.06; 1.09 |

Not measured alone: training the archive on a failing campaign (its classes took 0.3 s to load), and not starting the resume
log's codec after a final finding (0.25 s).

HotSpot cannot turn C2 on later, so a campaign that lasts restarts. C1 alone was three times slower for the triage of a mutant with
large values, so triage restarts too. The cost is a second warm-up for a campaign that lasts, which is why only `--fail-fast` does it.
A restart must lose no violation: it needs a resume log with every merged task, and a search needs half of its time limit left.

## Confirming

Findings share a child JVM, each in a new class loader. A fleet's worker could confirm in its own JVM, but a fleet of one worker would
still need the child, and a second mechanism would save only about a second for each finding.

## Result, and what remains

On the catalogue with new seeds, the command takes 0.61 of the release's time, against a goal of 0.4. A sample of nine mutants had
suggested 0.48; it left out the mutants with the slowest search and triage.

- The easiest mutants take 5.2 to 6 s: about 0.7 to start, 1.4 to search, 1.4 for triage, 1 to confirm, and the rest to compile and report.
- In about a fifth of the trials, triage takes over 5 s, and it runs without C2. Three mutants need 15 to 40 s of search and gain nothing.
- Scenarios have 6.1 steps against the release's 4.6. On equal examples the new shrinker was no worse than the old (4.8 against 5.1),
  so we suspect the new search's runs, which combine more features. That was wrong: see [shrinking.md](shrinking.md).

[cold-jvm.md](cold-jvm.md) continues with the fixed cost.
