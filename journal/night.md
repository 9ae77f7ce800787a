# Small runs search, full-size runs confirm

## Problem

The nightly example ran only full-size schedules. Above 1 MiB a run had no second crashes and no chosen faults, and
the full-size generator draws few faults, so the night passed bugs that the default campaign finds in seconds.

## Options

| Option | For | Against |
|---|---|---|
| Give full-size runs the whole search | Helps existing configurations | A probe loads 20 MB, so a run affords one |
| A small twin of each full-size profile | The same steps at both sizes | It keeps the weak generator, and 900 operations |
| Enlarge small runs | Every full-size run is a chosen one, from the strongest generator | A snapshot interval would write hundreds of 20 MB snapshots; addresses of faults may move |

The first and the third were built. Runs with a snapshot interval or more than ten snapshots are not enlarged. A run that
misses an addressed fault is executed again without it, since the strategy sees only the points after the last fault;
treating the miss as inconclusive would have made nights yellow.

With ten runs, or in a fleet's first rounds, no small run has finished, and `require.full_size` failed by chance. So a
full-size profile stands in while the queue is empty.

The corpus travels in the campaign's configuration and fingerprint, so a fleet plans from the same input as its client.
It holds only runs with coarse novelty. Nearly every run finds a new signature, so those would not bound it.

## Measured

At fcde063, `benchmarks/detection --variants nightly --seeds 1 --first-seed 521 --cap 120`, with only the C1 compiler on a busy
machine, found 60 of the 63 mutants of the catalogue and `unseen` that need no upgrade. The other three had 441 to 810 runs by
then. With more time the same seed found them after 1,685, 2,430 and 2,636 runs; the default needed 2,745 for the second.

A default campaign of 3,000 runs (133 search seconds) left a corpus of 545 seeds. A second one of 600 runs (45 s), which
could repeat 300 of them, reached the same number of situations and library sites. That is a third of the CPU, not a tenth, and a
fresh campaign of 600 runs was not run for comparison.
