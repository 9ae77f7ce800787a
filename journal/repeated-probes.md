# Probing coarse contexts repeatedly

## Problem

A context had five levels of detail, each with a budget, and was probed once. The coarse levels were used up within a few runs,
and the fine ones never repeated. But whether a crash shows a bug depends on state that no context holds, such as where a segment ends.

## Options

The method is that of [the mixture](combined-features.md#method). Detections by probes on 77 hard mutants, 12 s each:

| Context | Detections by probes | All detections |
|---|---|---|
| Five levels, each once | 15 | 194 |
| The site and seven flags of the node's promises, least probed first | 28 | 204 |
| Two levels, the finer with the unsynced shape, ranked by the product of their counts | 23 | 214 |
| Two levels, the coarser with only the call pair and three flags | 33 | 209 |

On nine mutants that probes find, the second row took 9.2 s (geometric mean), the fourth 7.6 s, and its coarse level alone 7.2 s. So one level stays.

A task starts with an empty or an old snapshot, and counts end at 127, so a strict order by count would have been wrong at both ends.
The sample is weighted instead. Its size is also the bound on captured disks, 24 in place of 384. A probe's own recovery captures
one disk for each context, at most 64; it had captured one for each call, which is quadratic in the files.

| Change, on ten mutants that probes find, up to 20 s each | Seconds before | After |
|---|---|---|
| Eight losses at a point, not three; I took five | 1.90 | 1.82 |
| The unsynced shape in the context during installs and truncations, and after errors; kept | 2.26 | 2.08 |
| The unsynced shape in every context | 2.26 | 2.44 |

These are within the noise. `emptied-segment-not-synced` is no faster than in 0.2.0, and without the shape it had 1 detection in 60 s.

## Recovered states

A state held the crash site, the files left and the peers, so nearly every run found a new one: 96,966 in 20,000 nightly runs.
It now holds the recovered shape, the repairs and the kind of damage. A default campaign had 9,317 states after 2,109 runs, 17,025
after 5,645, and 23,591 after 10,199. That is still over one new state a run, and guided runs yield no more than before.
