# Speed

The baseline is commit `b184dc7a52f48ebb3c3cfbebb0f989a1986ac8f1`: the first complete checker, before any tuning.

## The floor

The first estimate charged a run for one generation, three copies, four checksums and two hashes of each snapshot. Most
of those passes stay in the cache, so a program could beat that "floor". The benchmark charges only what must touch main
memory, and its counts are constants (`docs/performance.md`). We fixed the formula before the first measurement.

Two things changed afterwards, in opposite directions:

- The rates were medians. Beside a busy neighbour the floor rose from 34 to 51 ms, and one run read 1.59 while it was the
  slowest of its three. The rates are now 10th percentiles.
- The default length went from 1,000 to 2,000 runs. Start and compilation cost 8 s in either case, and at 1,000 runs the
  ratio was on the edge of 2 (table below).

## Against the baseline

`benchmarks/throughput/run 1000`, alternately on an idle machine, with median rates. Commit `9d81d93` lacks only the last
change of the next table.

| Commit | CPU ms per schedule | Schedules per core-hour | Ratio |
|---|---|---|---|
| `b184dc7`, the baseline | 79.3, 90.7, 93.9 | 45,400, 39,700, 38,400 | 2.30, 2.08, 1.96 |
| `9d81d93` | 71.0, 81.5, 69.6 | 50,700, 44,200, 51,800 | 2.07, 1.59, 1.97 |

The gain is 1.28 by medians, and 1.12, 1.11 and 1.35 pair by pair. The baseline was already four times above the goal of
10,000 schedules per core-hour.

## Each change by itself

CPU milliseconds per run, warm-up included, for a commit and its parent. Each pair ran at the same time on a heavily
loaded machine, with three seeds, so only the differences mean anything. Trace digests were equal within each pair.

| Change | Workload | Before | After | Gain |
|---|---|---|---|---|
| Sorted-array namespace, lists of dirty and unnamed inodes (`5319ef2`) | Frozen, with 128-byte segments, 60 runs | 367, 365, 407 | 255, 247, 242 | 33% |
| The same | Default campaign, 1,000 runs | 36.2, 40.4, 35.2 | 32.6, 34.0, 33.5 | 10% |
| Page pool, released after each run (`d2a621f`) | Frozen, 300 runs | 120, 107, 107 | 108, 102, 105 | 5% |
| Node sets without streams, paths reused (`a599969`) | Default campaign, 1,000 runs | 34.2, 34.4, 34.7 | 31.6, 32.0, 31.4 | 8% |
| Timeouts in their own heap (`735d2f1`) | Frozen, 300 runs | 106, 103, 105 | 105, 99, 100 | 4% |
| Sorted array of near actions, entry cache in the model (`dbbd059`) | Frozen, 300 runs | 101, 95, 105 | 96, 94, 103 | 2% |

The first change removed a quadratic cost: each directory sync rehashed all names, and each crash point scanned all
inodes. A persistent tree would make a change logarithmic, but copying a thousand references is cheaper than the rest
of a sync, so we kept an array.

We expected more of the page pool. Allocation was cheap; the time goes to writing cold memory, which a pool does not
avoid. Sweeping during a run (`journal/disk-storage.md`) is unused, because every captured crash point would be a root.

## JVM options

Nine variants at once on an idle machine, one core each, 400 runs; CPU ms per schedule. All but the first use huge pages.

| Variant | Three runs |
|---|---|
| Parallel collector, the start script's compiler options | 97, 91, 101 |
| The same with huge pages (chosen) | 94, 87, 93 |
| Serial collector | 91, 91, 92 |
| Serial, 64 MiB young generation | 95, 91, 102 |
| Serial, 256 MiB young generation | 94, 86, 89 |
| G1 | 100, 91, 102 |
| The JVM's default inlining | 93, 94, 100 |
| The JVM's default thresholds | 92, 88, 91 |
| Both defaults | 108, 106, 111 |

The collector hardly matters, and Parallel also serves many threads. A young generation that fits the cache was a wrong
guess: 16 MiB was 10% slower than 64 MiB in one trial. The last row is what fleet workers ran with, because they start
their own JVM; a worker in a 1,000-machine night does only 200 runs, so child JVMs now inherit these options.

Writing snapshot padding straight into the destination through a `VarHandle` gave 52 against 35 GB/s in a
microbenchmark, but 12 GB/s in some compilations. It would save 2% at best, so we left it.

## What is left

Snapshot bytes take 38% of the CPU time, which is less than their floor, because checksums read the cache. The rest is
about 0.7 microseconds an event against a floor of 0.05, and flat: engine 13%, library 15%, disk 7%, model 4%, with no
method above 2%. Thirty-two threads reach 46 to 50% of linear scaling; their CPU time per run doubles (63 to 123 ms), and so
does that of 32 separate processes (122 to 141 ms, with more warm-up), which rules out a lock or the collector. Bare
copies scale by only 4.2.

## Snapshots of 2 GB

- The deciding case held 9.2 GB at 2.3 GB a snapshot, since three nodes had the same one. Full pages beyond the pool now
  share an array when their bytes are equal (`174e4a1`), which leaves 4.5 GB. Pooled pages are not compared: the frozen
  workload writes four equal snapshots, so that would flatter it.
- G1 and Parallel took the same time (88 and 87 s for 8 runs). A fixed 256 MiB young generation spent most of its time in
  collections.
- A uniform sample of a 120-chunk install held only chunk writes. A sweep now divides the share by the call's occurrence.
- Mutants were caught but not reported: shrinking ran out of memory. Each trial kept the disks of its crashes, and one
  run used up the shrinker's budget before it tried a smaller snapshot. After both were fixed, two of four mutants still
  failed at 2.3 GB. We suspected captured crash points, but the same finding shrank when run alone: after `--fail-fast`,
  a run in progress was still holding its snapshots. The runner now waits for it.

## A faster machine has a worse ratio

The many-fault search left the frozen workload unchanged: alternately on one idle machine, 3dae82d gave ratios of 1.84,
1.83 and 1.81, and e610176 gave 1.80, 1.80 and 1.84. A machine whose CRC-32C runs at 27 GB/s gave 2.7 to 3.4 with less
CPU time a schedule. There copies and checksums take 33% of the profile, about the floor; compilation, page faults and
collection 15%; and the rest is the same flat cost for each event. A ratio of 2 there needs that cost halved, and no
single method offers more than 2%.
