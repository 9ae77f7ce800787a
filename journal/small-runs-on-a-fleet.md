# Small runs on a fleet

## Problem

Small runs on 1,000 workers are up to 100,000 results a second; 9,100 had been measured. Workers idled through a failover, a
batch's answer waited a second at the 99th percentile, and rounds were sized by hand.

## What a small result is

The first guess was that rows cost the most. But a batch already was one row. Results of the default campaign, read from a ledger, had
1,320 bytes at run 5,000, with 13 new crash contexts and 13 new signatures each, and both counts fall only with the run count to
the power 0.3. So the coverage map, which every worker, coordinator and client holds, never stops growing. The old load generator
drew two probes a run and hid that. `SmallResults` has the measured shape.

`StageBenchmark` gives thread CPU a result, on a machine that other work kept busy. One run each. The two columns also differ by the
planner's hit feedback, which was removed between them: 15% of the first profile, and a tenth of the keys.

| At run 1,500,000 | Before | After | Change |
|---|---|---|---|
| Planning, on one thread | 16.6 µs | 6.0 µs | The key limit: fewer cache misses and queued follow-ups |
| Planner's live heap | 870 MiB, growing | 268 MiB; 370 MiB from 2,600,000 runs on | The key limit. Open rounds are the rest |
| Keys that each worker downloads | 11.7 a run | 0 | The key limit |
| Stored bytes | 551 | 247 | Deflate level 1, on the worker |
| Packing; unpacking | 6.7; 7.3 µs | 11.8; 8.5 µs | Its price. Unpacking now runs on all cores, a round ahead of the planner |

Options for the map: dropping every later key would end guided runs and freeze the count of recovered states; a cache with eviction
would have to be equal on every worker in every round. Chosen: the first million keys of a kind go to the workers, and later
signatures pass through an UltraLogLog sketch on the planner, which changes only for a new key and also estimates the count.

## The second of waiting

One request both completed a batch and asked for the next, and an idle worker's request waits up to a second for work. They are now two
requests on two threads. With 100 real workers the 99th percentile is 80 to 260 ms.

## Failover

A deep prefetch would delay every round and every merge check, also when nothing fails, and was not built. Instead each coordinator
copies the unleased batches once a second, and leases its hash share of them while the ledger does not answer. Leases never mattered
for correctness. What limits this is the open work:

| The primary is paused; commits resume after 28 s | Busy in the next minute | Why |
|---|---|---|
| 100 workers on machines, 85 s after they were first all busy | 57% | The open rounds ran out after 14 s |
| 3 workers on one machine, after 133 s | 92% | |

Open runs are half of the closed ones, and slow batches keep executed rounds open. So a campaign needs about three minutes at its
full rate before it bridges a failover. The first row used a timeout of 400 ms before leasing from memory, the second 1 s.

## Rounds

The formula was right, and only its ceiling of 1,000 needed tuning away. A growing lag with small rounds would close rounds more evenly, but
changes every runner's contract, and was not built. The ramp from 8 open runs took 90 s on 100 cold workers. Half of that is cold JVMs
taking turns: each of the first rounds waits up to 12 s for a worker's first batch, and its backup goes to another cold worker.
Preferring warm workers is the next thing to try.

## The load test missed its goal

1,000 clients offered 110,000 results a second to two 8-core coordinators and three 4-core store members. After a ramp of 45 s the rate
averaged 70,000, and its best 15 s were 87,000. The coordinators used 4.7 cores and the primary 1.6. In the best intervals a round of
100,000 closed every 1.15 s, so the planner's thread is the likely limit: it also publishes the batches and saves the page's snapshot.
The worst intervals coincide with repeated batches, 2% in all: a loaded ledger took over 400 ms, so one coordinator leased from memory what the
other leased from the ledger. The timeout is now 1 s; the load test was not repeated.

## 200 workers: slow runs stall the ramp

I expected 1,500,000 runs from a 218 s campaign on 200 workers, and got 174,724. The earlier 99% on 100 workers predates runs with 2 GiB
snapshots and 65,000 entries in the default campaign. About one run in 20,000 now takes 10 to 40 s. Rounds close in order, so while such a run
executes, the fleet finishes every open run and stops: the 10 s intervals alternate between 60% and under 1% busy. Open runs grow 1.4 times
in each such cycle. 200 workers need about 250,000 open runs to cover 25 s, which a campaign has after 750,000 runs; the test ended before that.
The primary's power loss fell into such a stall, so the failover figure says little about leasing from memory.

Not built: results of costly runs that feed no planning, and so need not hold their round; or a larger open share after the first 30,000 runs.

The workers' logs also showed 188,615 stored runs against 174,724 in the report. The difference arrived in the two seconds after the time
limit, was acknowledged, and was never counted. A stopped campaign now ignores completions. An advisory lock makes the stop wait for
completions in progress; row locks on the campaign could starve the stop, since two coordinators' commits nearly always overlap.

Publishing rounds and saving the page now have a thread of their own, so the planner's thread makes no commit.
With it, `benchmarks/fleet-load` stored 84,000 to 108,000 results a second on one machine, which is not comparable with the 70,000 above.
Results stopped after 578 s. Three copies of the ledger shared one disk, which had 33 GB free three minutes earlier, so it may have filled; the logs were not examined
before the benchmark deleted them. The client read only 60,000 results a second.

## The slow runs are cold runs

In one warm JVM, 39,524 default runs took 15 ms on average. Six took over 1.6 s, and none over 2.9 s; five of those had a 2 GiB snapshot. One of them
takes 7 to 11 CPU seconds in a new JVM on one core. Each of 200 workers meets its first such run cold, so that explains a part of the 20 to 40 s; the rest is not explained.
By calculation, an open share of 60% after 30,000 runs would shorten the ramp by about two minutes, and would double the delay of feedback in
every longer campaign. That is little gain for a night of hours, so it was not built.
