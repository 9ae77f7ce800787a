# Spellings of input, and a heap that is too small

## Problem

Of 53 model-written lines that users might type, 0.4.0 misread several. `runs: 50.000` passed after 50 runs, `[16, 4,096]` became three values,
and `null` became a name. It refused an empty `muted:`, `50,000`, `30%`, `loss_percent: 0.5`, `10min` and `1m30s`, without naming a valid unit.
164 generated variants of the example files (line ends, quotes, a byte-order mark) had no misreading.

## Decisions

| Text | Reading | Why |
|---|---|---|
| `50,000` | 50000 | A decimal comma is accepted nowhere, so there is one reading |
| `50.000`, `1.500KB` | Error | A decimal needs no trailing zero, so the point may separate thousands. `1.125s` stays a decimal |
| `[16, 4,096]`, `[16,384]` | Error | YAML has already split them. `FlowNumberCheck` finds the comma from the positions of the two items |
| `[16,128,1024]` | Three values | One comma cannot separate thousands, so the author omits spaces |
| `20M` | 20 MB | As in Kubernetes. For the JVM it is 20 MiB; the 5% change no verdict |
| `runs: 1m` | Error | Units ignore letter case, so `m` would also be a minute |
| `read_percent: 0.3` | Error | It may mean 30% |
| `canary: null` | Error | Reading it as absent would weaken a gate silently. An empty section or list holds nothing, so it is accepted |

The rates for each message or task take fractions of a percent, and are stored in parts per million. `RandomStream.drawPartsPerMillion` draws a
second value only for a fraction, so whole percents give the traces that they gave before. A `double` was rejected: the generator compares
settings with `0L` in several places, which would have been silently false.

The first version of `FlowNumberCheck` took the line break after `runs: 2,000` for a comma. It now reads only flow collections.

## The heap

Gradle gives tests 512 MiB. The default campaign then ran for five minutes, and ended in errors. With 0.4.0, one thread and G1, once each:

| Heap | 10,000 runs of the default campaign |
|---|---|
| 512 MiB | 4 runs out of memory, the first being run 196 |
| 768 MiB | Pass |
| 1,024 MiB | Pass |

The first guess, the full-size runs, was wrong: 40 of them pass in 512 MiB. The four runs were small ones with one large size. So a campaign
that may draw such sizes is refused below 768 MiB, unless it has fewer than 500 runs. That exception keeps short JUnit tests working in Gradle's
default heap; a run that does exhaust it is still an error.
