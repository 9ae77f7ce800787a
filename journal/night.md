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
