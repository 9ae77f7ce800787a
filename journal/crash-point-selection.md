# Choosing crash points and guided runs

## Problem

A small run makes about 2,300 storage calls and costs about 10 ms warm. A probe (recovery alone on a
forked disk) costs about 0.1 ms, and each call has 2 to 25 classes of loss. Probing everything would
cost a hundred runs; giving everything a run would cost ten thousand.

Prior work: ALICE and PACE enumerate crash states from one trace; Vinter and Jaaru skip states that
recovery cannot tell apart; FoundationDB and TigerBeetle crash at random; AFL gives its effort to
rarely hit classes. The design takes the probe from the first, the read set from the second, the
baseline from the third and the queue from the last.

All run counts below are the id of the first violating run, for seeds 1 to 4 or 5, in one warm JVM.
They were measured on a loaded machine, so they are counts and not times.

## Probes run after their run

The first plan was to probe inside the storage call. That nests one node's recovery inside another's
stack, and a library's thread-locals and the sandbox's counters would have to be swapped. Disk states
and the model's obligations are immutable and cost about a microsecond to capture, so the survey
captures candidates and probes when the run has ended. That also lets it rank all of a run's contexts
before it spends anything, and makes "probes never change a trace" true by construction.

## First version (the baseline, commit b184dc7a52f48ebb3c3cfbebb0f989a1986ac8f1)

Three signature levels, each with a first-in first-out queue, and strict priority between them. I/O
errors shared those queues. It found 23 of 27 mutants in its first 32 runs, and was slow on four:

| Mutant | First version | Classes, aimed errors, wider generator |
|---|---|---|
| `compaction-after-failed-snapshot-save` | 136 to 2,192 | 65, 69, 97, 106, 137 |
| `vote-write-error-ignored` | median 346 (two seeds) | 9, 31, 39, 78, 182 |
| `durable-index-not-lowered-on-truncate` | 319 to 1,348 | 15, 46, 130, 350, 478 |
| `late-snapshot-discards-acked-suffix` | 72 to 8,400 | 35, 170, 178, 687, 803 |

These three changes landed together, so the table does not separate them. The first two rows depend on
I/O errors, and the last two on the generator.

**Wrong guess: new states would soon dry up.** 5,000 runs found 48,114 signatures, about twenty for
each guided run that could be afforded. The queues never drained, so their order was everything, and a
rare discovery waited behind thousands of common ones. Now discoveries are grouped in classes and the
class with the fewest runs goes next.

**I/O errors had one run for each call kind and file role.** The first such call is atypical: the
first hard-state write holds no vote, and the first snapshot write is not its footer. Now a write's
class includes the call that follows it, calls are sampled through the run, and errors have their own
share of guided runs. A correct library stops on an error, so one that carries on is worth attention:
its class is split sixteen ways, and the crash points after the error are probed first.

**Keys for each context and loss** made a run list the losses of every context only to find them
known; `probeContext` and `listLosses` were 12% of a run. A context is now probed whole and has one
key for each level.

## Generator

The two race mutants needed situations, not crash points: storage work still in flight across an
election, and a restarted deposed leader that meets an older snapshot. Stalls that span an election,
restarts of the deposed leader and an episode of independently drawn steps were added. They are in the
shared generator, so the random strategy gains too.

Fifteen mutants written without sight of the search (`unseen-mutants.md`) showed three more missing
kinds. Each became an episode or follow-up that names no bug:

| Kind | Mutant | Before (seed 1) | After |
|---|---|---|---|
| A disk is lost while its copy is needed and no leader can repair it | `catch-up-forgotten-at-restart` | not in 10,000 | 0, 6, 117, 225 |
| A node's own snapshot overlaps an install | `superseded-local-snapshot-adopted` | 4,559 | 219, 267, 703, 712 |
| A recovered node's unsaved suffix is extended, then truncated | `appends-go-to-replaced-segment` | 2,914 | 201, 276, 416, 565, 1,877 |

## What did not work

`torn-tail-left-in-place` needs a torn batch that crosses the segment limit, then shorter appends, then
a restart. The signature cannot see bytes past the log's end without reading the library's format. As
a proxy, a torn loss and the size of the unsynced data were added to the class, and the size of the
last write to the context. First violating runs: 102, 1,073, 1,208, 1,804 with the torn class alone;
591, 686, 729 and twice over 2,000 with sizes too. That is no measurable gain. The sizes stay, because
without them a one-sector write marks a context as probed for multi-sector tears.

On a fixed scenario the exhaustive strategy finds this mutant in 2 of 2,209 runs, and the default does
not, with one follow-up for each signature or with eight.

## What the benchmark said

At commit 8eb08b2, with 42 mutants and 1 to 4 crashes a run, two expectations were wrong. The ratio to `random` is 3.4, not 10,
because a detection ends while the JVM is still cold. And contexts, guided runs and the richer signature
each gain nothing measurable by themselves on these 42 mutants: probing anywhere is what counts. They
stay because they cost nothing measurable either.

JIT options on the same 420 trials, as the geometric mean of total CPU seconds: the launcher's flags
8.5; five times later C2 thresholds 8.2; C1 only 6.0. C1 loses beyond about 500 runs (40 s against 33 s)
and is twice as slow on a clean campaign, so it is not the default. Starting with C1 and restarting the
JVM through the ledger would get both (`chosen-faults.md`).

`benchmarks/pruning` first limited the default to one fault, which ended it after a quarter of the
exhaustive strategy's runs; four mutants were then found only by `exhaustive`. With equal run counts
three remain. `chosen-faults.md` continues from here.
