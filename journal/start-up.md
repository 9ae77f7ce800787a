# CPU between the JVM's start and a confirmed finding

## Problem

Most catalogue mutants are caught in the first eight runs. `check --fail-fast --threads 1` on
`ack-before-log-sync` still took 16 CPU seconds on a 32-core machine and 7 on one core, for about
one second of simulation. The rest was the JVM.

## The wrong guess

I expected class loading, picocli, Jackson's object mapper and the confirming JVM to dominate, and
removed them first:

- JSON is written by copying a tree to a streaming generator, so no object mapper starts.
- `check` and `replay` register only their own options.
- The confirming JVM has its own entry point without picocli, and runs only the C1 compiler.
- The page's templates are compiled at build time.
- The launcher records a class-data archive, which both JVMs map.

Only the archive was measured by itself (first two rows below): it is within the noise of one
detection and saves about 2 s of a 300-run campaign. The other four were not measured separately.
The optimizing compiler, C2, was most of the cost: it compiles a large, polymorphic simulator for a
process that is about to exit.

## Options

CPU seconds (user and system) of the whole command, pinned to one core, JDK 17, on a shared 32-core
machine with a load average near 30. The variants ran at the same time on different cores. The
first two columns give all three repetitions; the others are single runs. The last column is of a
slightly later build.

| Variant | First finding | 300 runs | 2,000 runs | 10,000 runs |
|---|---|---|---|---|
| Default JIT, no archive | 6.8, 7.9, 6.3 | 27.3, 28.9, 27.8 | 74.6 | |
| Default JIT | 7.2, 6.3, 7.0 | 23.8, 24.0, 28.3 | 73.6 | 206.7 |
| C1 only | 3.9, 4.0, 2.9 | 10.9, 9.0, 8.2 | 70.7 | 351.7 |
| C2 thresholds x10 | 6.3, 4.8, 4.7 | 29.4, 22.3, 26.9 | 61.9 | |
| C2 thresholds x50 | 4.1, 5.2, 3.9 | 16.2, 18.0, 20.5 | 66.5 | |
| **Thresholds x10 and less inlining** | 5.8, 4.7, 4.3 | 17.2, 16.3, 17.2 | 54.5 | 166.8 |
| The same with transparent huge pages | | | | 190.8 |

## Choice

Later thresholds with less inlining beat the default at every length measured, so `check` uses
them. C1 alone is best below roughly 30 CPU seconds and twice as slow at 10,000 runs, so it is used
where the length is known to be short: `replay` and the confirming JVM. For `--fail-fast` it is a
trade: faster for an easy bug, slower for a hard one and for a clean merge check.
`JAVA_OPTS=-XX:TieredStopAtLevel=1` selects it. The serial collector made no difference to a first
finding (15.0 to 17.5 s against 13.9 to 17.1 s, unpinned).

Not measured: campaigns of full-size runs only, and runs of hours, where less inlining may cost
more than the compiler saves.

## The archive's safety

A truncated archive can crash a JVM, so it is recorded in a scratch directory and renamed. Its name
is a checksum of the JVM's path and the jar list, and it is recorded again when `lib/` is newer. It
is recorded without the user's `JAVA_OPTS`, which may hold a debugger that waits. A JVM whose
options do not suit the archive, such as ZGC, ignores it; the launcher silences that warning and
sends all other JVM logging to standard error, so `--json` stays parseable.

## With class rewriting for threads, and triage

Shares of the CPU time of `check --runs 1`: the JIT compilers 40%, rewriting 12%, the command line and the configuration 13%.
Of `check --fail-fast` on eight mutants, without the confirming JVM: the search 31%, the compilers 31%, shrinking 12%, the
ranking of locations 11%, rewriting 4%. So the guess that rewriting dominates was wrong.

- A disk cache of rewritten classes was not built: each campaign checks a new build, so it would mostly be cold.
- Skipping the relocation pass for classes that name nothing relocated saved 1% in three of four pairs, and was dropped.
- Less inlining in C1 seemed to save 30% when variants ran one after another. Sharing one core at the same time, they took
  9.3 to 9.9 s against 9.8: the first result was the neighbours' load.
- `-XDstringConcat=inline` removes the checker's share of the concatenation bootstraps, which were 0.9% of the start.

On the release's 58 mutants the search takes 8.6 CPU seconds against 4.2. It needs 10.3 runs against 5.1, because the runs are
spread over more kinds of fault, and these first runs execute before the optimizing compiler has caught up.

## Ranking in one pass, and a cheaper first compiler

For four mutants that the first two runs catch, the ranking of locations took 28% of the CPU time, C1 19%, C2 15%, the search 12% and
shrinking 10%. C1 compiles 6,500 methods. CPU seconds of `check --fail-fast` for one mutant each; a pair shared one core:

| Change | Before | After |
|---|---|---|
| An ordinary run is sampled in one pass, and not first run for its outcome | 11.0, 20.3, 17.7 | 10.1, 19.6, 16.5 |
| `C1MaxInlineSize=12`, `C1MaxInlineLevel=4` and `TypeProfileLevel=0` | 15.0, 22.2 | 14.3, 21.2 |
| No patterns for calls within a target (the confirming JVM alone, mean of 12) | 1.98 | 1.94 |

So less inlining in C1, which we had dismissed above, does save 5%. With the changes to every run (`journal/speed.md`), eight mutants
with three seeds went from 18.5, 18.6 and 17.6 s to 14.8, 15.4 and 13.8 by geometric mean, alternately on an idle machine, with equal
digests and suspected locations.

Not adopted:

- C1 alone saves 23% here, but a campaign is slower with it from about 1,200 runs on.
- Later C1 thresholds cost 9%. An initial young generation of 64 MiB saves 3%, but would take most of a small `-Xmx`.
- A smaller event budget for the ranking would change the suspected locations, which are worth more than its 3 s.
