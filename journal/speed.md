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

## Small runs

`WORKLOAD=small benchmarks/throughput/run` charges a small run one queue operation for each event and storage call. Its
bytes fit the cache and count as free, like its probes. No checker can approach this floor, since the library's own code is
about 18% of the profile, but it shows that small runs are bound by instructions and not by memory.

Shares of an async-profiler profile of the default campaign (seed 2, JDK 17), before and after each change. Trace digests
stayed equal. Single changes are below the noise of a timing, so the profile is their only measure.

| Change | Before | After |
|---|---|---|
| The sandbox in a field of the thread, not in a `ThreadLocal` | 2.6% | 0.5% |
| No internal exception when `Files.createDirectories` meets a directory | 1.9% | under 0.3% |
| Primitive counters in the context filter, and the last call's hash in its thread | 2.3% | about 0.8% |
| A scenario's totals counted once, not for each probe and restart | 1.8% | about 0.4% |
| The `ThreadMXBean` looked up once | 0.9% | under 0.3% |
| Names hashed once for a listing; constant attribute views | 1.4% | about 0.5% |
| A stack walk without method names | 1.9% | 1.6% |
| Whole padding blocks skip one copy (full-size runs) | 9.5% | 7.1% |

Together with inline string concatenation, alternately against `d1233b3` on an otherwise idle machine, 1,200 default runs
took 52.0, 50.7 and 46.0 CPU seconds against 74.3, 57.2 and 55.3. After them no method has 2%. A run allocates 19 MB, of
which no site has over 6%.

What did not help:

- **Packing the padding at 20 MB,** as for larger snapshots: 56.1 against 55.3 s for 500 frozen runs, side by side.
  Generating and comparing in the cache costs what the copies to memory did.
- **Fifteen sets of JVM options** (compiler thresholds, inlining, escape analysis, loop optimizations, prefetch distance,
  collectors) at 1,200 runs: medians of 45 to 54 s against 51, which is the noise between cores. C1 alone took 74. A young
  generation of 8 or 16 MiB, to fit the cache, took 30% more.

### The heavy tail

We expected quadratic work behind the runs of 20 to 45 s. There is some: a directory sync copies the array of names, which
with 20,000 segment files is 7% of such a run, and a scan for each deleted file, now removed, was 2%. The rest was linear
work without a budget:

- Over 100 probes each recovered a log of 65,000 entries, and guided runs repeated a parent of three million events. Both
  are now bounded.
- One task in 1,024 ran on a platform thread of its own. A run of three million events took 9.8 s for 5.8 CPU seconds,
  while its round held up all other threads. Such tasks now become rarer after a node's first 32,768.

### Against release 0.1.0

These gains do not make up for what a run has gained since: threads, coverage, the wire codec, more faults and larger sizes.
A small run has 35% fewer events than the release's, and still costs 9% to 17% more. A frozen run costs 17% more, with 1.3
probes for 1.

The default `check` on 32 cores at `7747b70`, three times each:

| Variant | Elapsed seconds | User | Kernel |
|---|---|---|---|
| Release 0.1.0 | 17.9, 14.1, 14.7 | 335, 328, 330 | 86, 13, 14 |
| Default | 38.7, 35.6, 34.6 | 529, 483, 460 | 30, 24, 28 |
| `MaxNewSize=1g` | 43.4, 41.6, 38.6 | 572, 555, 514 | 29, 27, 26 |
| `threads: {preemption: none}` | 21.0, 21.5, 19.8 | 447, 465, 421 | 15, 16, 15 |

The release's kernel time is high only in a fresh virtual machine's first run. Half of the default's comes from switching
platform threads. Its cores were idle half of the time; the three bounds on the heavy tail came later, and their effect on
that was not measured.

## A second pass over the profile

Of 6,000 default runs, the JVM's compilers and collector take 16%, the library 18%, the disk 16%, and no method 2%. A run has 5,800
events, 2,600 storage calls and 19 probes. We looked for a redesign that keeps every trace, and found none: idle heartbeats are
events of the trace, and a guided run cannot resume from its parent's prefix, because a library's heap cannot be copied.

Each pair shared one core at the same time, which makes a difference of 1% visible. CPU seconds of the whole process, one pair each:

| Change | 1,500 small runs | 500 frozen runs |
|---|---|---|
| No exception for an undecodable command; a scenario's chunk size parsed once; comparisons formatted only for a violation; random bytes stored 8 at a time; one buffer view for all whole blocks of padding | 63.8 to 62.2 | 60.3 to 60.1 |
| Less inlining and no type profiles in C1 (`journal/start-up.md`) | 62.2 to 59.5 | |
| The totals of all prefixes of a scenario at once; each step had counted the earlier ones again | 56.3 to 55.8 | |

The parts of the first row had 0.4% to 1% of a profile each. Without the last row, alternately on an idle machine with three seeds
and three repetitions, 2,500 small runs went from a mean of 67.7 to 60.1 s (pairs 5% to 20%), and 700 frozen runs from 68.1 to
62.9 s (4% to 10%). Campaign digests were equal there, and in short campaigns of Kafka and Ratis.

What did not help:

- **Remembering the last path's file role** (`13838dd`, removed again): comparing the paths cost what the map had, 1.6% against 1.5%.
- **C2 thresholds at 3 times the default, not 10:** 4.5 s less for a campaign of 1,200 runs, but 1 to 2 s more for an easy bug.
- **Compiler options:** more inlining in C2 cost 20%; no branch profiles 4%; no speculative traps 3%; fewer loop optimizations 9% of
  the frozen runs. AVX2 and a longer prefetch distance changed nothing.
- **A smaller young generation** cut the kernel's time from 7.0 to 4.4 s in 800 runs, and added 1.7 s of user time.

The other targets have no hot spot in the checker either, except that on JDK 17 a fifth of Ratis's time is the kernel's switch
between platform threads.

At `c1eae4c`, small runs cost 0% to 11% more than the release's, and frozen runs 10% to 15% more. At `81a0f1e`, with new rules and a
changed generator, the same comparison gave 6% to 32% and 11% to 18%. The release's own times differed by up to 12% between the two
measurements, so we do not know how much of that is noise.
