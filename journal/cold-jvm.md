# The fixed cost of a cold JVM

## Problem

After the changes of [cold-path.md](cold-path.md), the easiest mutants still took 5 to 6 CPU seconds, and a warm JVM under one. A profile
by Java method was flat. A native profile of six easy mutants was not. In mean milliseconds, on JDK 17:

| Part | Time | Detail |
|---|---|---|
| C1 | 1,490 | 6,400 methods; 800 of them belong to ASM and `java.lang.invoke` |
| Compiled code; interpreter | 1,230; 940 | These overlap with the next three rows |
| Class loading | 340 | 1,100 of 5,100 classes were outside the archive |
| `invokedynamic` | 400 | 250 to link. The rest is at run time, because C1 allocates a capturing lambda through a native call |
| Rewriting | 220 | With a filled cache, for a mutant that changes one method |
| Confirming JVM | 900 | Not included above |

## Method

The variants of one mutant ran at the same time on one core of a busy machine, so they met the same load. Three identical builds
differed by 0.6%. Each ratio is of the whole command's CPU time, as a geometric mean of three to nine mutants with one seed. These
mutants were used for tuning. The baseline of a row includes some of the rows above it.

## Adopted

| Change | Ratio |
|---|---|
| A cache entry depends on the outlines of other classes, not on their bytes ([rewrite-cache.md](rewrite-cache.md)) | 0.98 |
| The confirming JVM receives the rewritten classes | 0.96 |
| C1 starts after 50 to 100 calls, not 200, whatever the length of its queue | 0.96 |
| With that, C1 inlines 20 bytes and 5 levels, not 35 and 9 | 0.95 |
| Survivors are promoted after one collection (measured with a larger first heap, which was not kept) | 0.98 |
| The last three rows, and picocli without Groovy and SQL, SnakeYAML without beans, no failed resource lookups | 0.88 |
| A static archive, which holds picocli and ASM | 0.975 |
| The build expands `equals` and `hashCode` of the checker's records | 0.955 |
| The build generates the checker's lambda classes | 0.95 |
| A fixed number of compiler threads: the JVM read the container's memory files after each compilation | 0.98 |
| The archive holds every class of the checker. One class outside it made the loader open up to 90 jars | 0.975 |

Not measured alone: the expansion of `equals` in a library's records, and that the first JVM of `--fail-fast` writes its resume log only
when it exits. The log's codec took 0.4 s in the profile of a search of 15 s.

The module `desugar` was the doubtful one, because it adds a build step. We know of no library on Maven Central that desugars
Java 17 classes. Writing `equals` by hand would take more lines and leave the lambdas. Only the installed jars are desugared, not the
Maven artifacts, and both must give the same traces. So a lambda of the checker has the identity hash code 0 in either form.

## Rejected

| Option | Ratio | Why not |
|---|---|---|
| C1 after 1,000 calls | 1.13 | |
| Later compilation only for ASM and `java.lang.invoke`; also for zip, regex and reflection | 1.00; 1.05 | |
| `-Xbatch`; one level of inlining | 1.18; 1.06 | |
| One tiered JVM, so no restart | 1.64 | Profiling code and C2 pay from about 270 runs: 150, 500 and 1,500 runs took 11.5, 32 and 80 s with C1, and 15.7, 24 and 51 s tiered |
| The serial collector | 0.98 on easy mutants, 1.00 on nine others | |
| One copy of the library for search and locations, with the extra probes behind a flag | 0.95 | The search was 4% slower, and every long campaign would pay for the probes |
| No bytecode verification | 0.98 | It catches a wrong rewriter |
| 10 stack shadow pages, not 20 | 0.98 | A library's stack overflow could crash the JVM |
| A fixed address for the archive | 0.97 of the confirming JVM | Too little for giving up address randomization |
| Raising the class version of picocli and ASM, for a dynamic archive | 0.98 | The static archive gains as much without changing their jars |

Desugaring the library's lambdas was not built. The profile suggests 5%, but their frames would become visible to the library, and
classes of Java 8 cannot have the nestmates that it needs. The launcher's subprocesses take about 15 ms.

## Wrong guesses

- With C1 at a third of the time, we expected compiling less to help. The interpreter costs more: compiling 8,900 small methods early
  beats 6,400 larger ones.
- Less inlining had been rejected at 1.03. It gains only together with the earlier thresholds.

## What remains

C1 takes about 40% of an easy finding. JDK 17 cannot keep compiled code between processes, so only a resident checker would remove that.
The goal was 3 s for the easiest mutants. With the new shrinker they took 2.5 to 3 s on the machine of these experiments, but 4.1 s
in the benchmark, which runs 24 trials at once on another machine.

A restart during triage discards the first JVM's shrinking. One trial of `record-size-limited-at-recovery` took 75 s, of which the
search and the final triage explain 45.
