# Leasing opaque tasks

## Problem

The ledger stored every run, and every coordinator and the client folded all of them. A night on 1,000 workers was 18% busy, because one
slow batch held its round open. The host now had to lease opaque tasks, and meet two demands that pull against each other:

- No task may wait behind a running one. A merge check is a chain of about six steps, so a prefetched step costs ten seconds each time.
- Workers must stay busy through a minute without the store, which is six tasks each.

## Working without the store

| Option | For | Against |
|---|---|---|
| Workers prefetch six tasks | No new mechanism | Inputs are a minute old. At the limit the ledger cannot tell started tasks from queued ones |
| Coordinators hand out ids from reserved blocks | The worker stays simple | A second scheduler in memory, with leases to write back. It fails when the coordinator does too, and each hanging request idles a worker for 5 s |
| The ledger leases series ids 101 apart, and a worker without an answer takes the next id with the same input | Coordinators hold nothing. It also covers a partition and the loss of all coordinators | A worker that dies during the outage leaves no record of those tasks |

Only the third was built. Its gap hides no failure: a task that ends its JVM leaves the worker alive, which reports it. The worker's last leased
task stays open until the worker is back or has expired, so a campaign cannot drain while a living worker holds unknown tasks.
Listed tasks get no such help, so a campaign with `--runs` waits for the failover.

## One request and one lock

The old protocol had three requests, leases with `SKIP LOCKED`, a duration for each lease and an order of row locks. Now a worker sends its whole
state in one request, and a coordinator answers all waiting requests in one transaction under one advisory lock. That makes three things exact:
fair shares across coordinators, the number of tasks to stop for a higher priority, and the release of a lease whose response was lost.
A completion, the merge that it makes due and that merge's lease commit together.

The price is that cycles are serial, and a stopped coordinator holds the lock until another aborts it after 3 s. Workers continue their series meanwhile.

Leases expire on a clock that advances by at most 2 s a cycle. With the database's clock, every lease would have expired at the end of a failover.

Rollback detection moved to the workers, which echo the campaign's revision. A coordinator's memory would miss a restore during which it was restarted.

## What went wrong

- Counting an open merge against its campaign's share stopped one series task for every merge. The allocator's test found it.
- With 10,000 load clients a coordinator's live heap was 530 MiB. Jetty keeps a header cache for each connection; without it the heap is 35 to 41 MiB.
- `plan_cache_mode = force_custom_plan` was meant to prevent stale plans, but it plans every row of a batch. Forbidding sequential scans serves the
  same end. Together with the header cache and a smaller index, the median answer went from 370 ms to about 200, but single minutes range from 100 to 1,000 ms, so the gain is not proven.
- On real machines an answer took 100 to 190 ms, because a cycle made about sixteen round trips to the store. Updates now travel with the next query.
  With 96 load clients and 2.5 ms added to each round trip, the median fell from 139, 119 and 112 ms to 76, 64 and 61 ms, in alternating runs.
- The 75 s after the time limit first ran on while a lost task waited behind a higher priority, which would have made it a false `error`.
- A load test that shared its 3 cores with builds and integration tests fell to 48% busy for a minute, and repeated 7,711 results. Its audit of
  662,207 tasks was clean, and a killed coordinator took 9.0 s. The tables were not bloated, and the rate recovered with the CPU.
- Cancelling all downloads from a coordinator when a heartbeat to it times out was built and removed: on a saturated link no download would ever end.

The old load test's stop after 578 s was not diagnosed. Both suspects, a full disk and the reads of whole rounds, went with the stored runs.

## The end of a campaign with many findings

A three-minute Ratis campaign on 200 one-core workers had its verdict 161 s after the limit. Two tasks that never ended used all of the 75 s.
The last merge, which makes the report of 186 findings, took 84 s: 56 s of CPU, and 28 s of waiting, probably for its uploads, one after the other.
Four now run at once; the gain was not measured. The CPU time remains, and would have to move into the tasks that confirm each finding.
