# The fleet

Commit 9bbe244 is the first that does the whole job on a fleet: 300 runs gave one digest in one process, on SQLite, on
PostgreSQL and on the replicated store.

## Problem

A night is only about a minute of work for each of 1,000 workers. Rounds close in order, so one slow or dead worker can
idle all the others. The plan must not depend on the number of workers, or the digest would.

## Coordinators without a leader

Every coordinator runs the planner over the ledger's results, and a compare-and-set on the count of planned rounds picks
whose batches are queued. A single elected planner would decode each result once, but needs an election and a cold
rebuild on failover. Duplicated planning was cheap: 0.4 to 0.7 cores a coordinator at 5,600 results a second, serving
included. The client runs the planner too, so its totals come from the code that a local campaign uses.

A coordinator commits all waiting completions in one transaction, and leases for all waiting workers in one statement.
A transaction for each request was not built: a round trip was 2 ms and the synchronous commit adds one more.

## Leases

There are no heartbeats. A lease lasts 2 s plus three times the batch's expected CPU time. After that an idle worker may take
the batch, like MapReduce's backup tasks; while fresh work is left, it takes four times as long. Each further lease doubles
it. The worry was waste from short leases on cold JVMs, whose first batch took up to 13 s. It was 44 repeated runs in
22,000, all in the last 10 s, when workers had nothing else to do.

Cutting off 20 of 100 workers left the others at 79.8% of the whole fleet's time, with one 3-second interval at 78.2%.
The window of 6,400 open runs was about 6 s of work, and outlasted the lost batches' leases.

## Round sizes and lag

22,000 runs of the nightly example on 100 warm one-core workers, one run each, in the order shown. The first row overlapped
the cold start of 10 workers, and one of the three coordinators was down throughout.

| Minimum, maximum size; lag | Open runs a worker | First to last result | Busy | Busy in each 10 s |
|---|---|---|---|---|
| 25, 200; 8 | 2 to 16 | 43 s | 61% | 16, 52, 88, 97% |
| 4, 1,000; 8 (the defaults) | 0.3 to 73 | 34 s | 69% | 27, 94, 100% |
| **400, 800; 8** | 32 to 64 | 24 s | 90% | 99, 100% |

The last row's remainder is the final 4 s, at 37%. The first row is the nightly example's first setting, scaled to 100
workers; it looked sufficient, at two runs for each worker. It is not: a round closes with its slowest batch, and the
slowest 1% take five times the median. The example now keeps 32 to 64 runs open for each of 1,000 workers, the setting of the
load test. Its price is slow feedback: a 200,000-run night has only about five generations of guided runs. The defaults
stay, because one core needs quick feedback and they cost 100 workers only 10 s.

Batches hold 0.1 to 1 s of expected CPU time, learned for each profile. A fixed count cannot suit runs of both 3 ms and 300 ms.

## Isolation

A thread cannot be killed, and a target can halt its JVM, so runs execute in a child JVM. One child serves all of a worker's
threads, which keeps one compiler's worth of warm-up. Its death takes innocent runs with it, so each is tried again alone.
The parent used 96 MB and 7 s of CPU in its first six minutes on a one-core machine, mostly idle; the child about 1.2 GB.

Workers first chose their thread count at start, for 20 MB snapshots. Larger ones exhausted the heap, and each run then
passed only on its second attempt, alone in a cold JVM. Now each run takes a share of the child's heap, by the estimate that `check`
uses, and the attempt alone takes all of it. The limit is in the parent: in the child, waiting would count against the run's timeout, and
the worker would still lease a batch for every thread. An idle worker leases for one thread until it knows the campaign.

The scaling curve was flat, 69.6 s on 10 workers and 68.6 s on 100. What limits it is warm-up: the rate of 100 workers climbed
from 30 to 630 results a second over 50 s, and reached 1,100 when warm.

## What failed on real machines

- **Patroni ignored our `pg_hba.conf`.** It overrides `hba_file` in a custom configuration, with initdb's file, which
  trusts loopback. On one machine everything worked, with a database open to every local user. The first remote
  connection failed and showed it. A test now tries a wrong password, and each port without a certificate.
- **Setting the primary's clock back stopped the store.** Patroni schedules its loop by the wall clock, so it went to sleep for an
  hour. Its lock expired, but its REST thread still answered as primary, so no standby took over. The campaign stood
  at about 12,000 of 14,000 runs until we cut the power of all three members; it then finished with nothing lost.
  `run-patroni` now restarts Patroni when the clock goes back, and the repeated campaign finished unaided.
- **Patroni's etcd client needs `python3-idna`** over TLS; a minimal set of packages lacked it.
- **A damaged member stayed down, and nothing looked wrong.** Writes resumed 21 s after a power loss, but only 44 and 65 s
  after a pause and a partition. Patroni's log explained it: the member that had returned with an old disk had an unreadable
  control file, since the copy was never synced, and Patroni waits for an operator in that case. So the later faults were second
  failures, and commits rightly waited for the failed member. `run-patroni` now clones such a disk; that was tested on one machine only.
- **Coordinators stayed with a deposed primary** (on one machine, in `StoreFaultCheck`). With its Patroni and replication
  stopped, the old primary still says that it is writable, and the driver takes the first such host. Nothing was acknowledged, but nothing
  moved. The test had passed once, by the order of the hosts. A host whose connection fails now moves to the end of the list.
- **The readiness check answered too early** (also on one machine). PostgreSQL waits for a new synchronous standby about 2 s before
  Patroni records it in etcd. A primary that was wiped in that interval left no member that Patroni would promote, and the store stopped
  until an operator would choose one. That is a second failure within the first one's recovery, which the store does not promise to
  survive, but `check-store-ready` had said that it would. It now asks Patroni as well.

Workers hold two batches, so they idle through a failover. A deeper prefetch would hide part of it, and delay every
merge check; it was not tried.

Two guards came from reasoning, not from a failure. A primary that restarts from an old disk within its lease would resume
as primary, so `run-patroni` lets the lease expire first. An etcd member cannot know that its disk is old, so it always rejoins
as a new member. Both are exercised by `StoreFaultCheck` and were on real machines, but neither was run without its guard.

## The night on 1,000 machines was not run

The 1,000 machines were started, and then stood idle for about 18 minutes before any program was
launched. Start-up and idle time used 476 of the 500 core-hours allowed for the night, so they were
released without a result. The largest measured fleet has 100 workers. Start-up alone costs about 170
core-hours, so the next attempt must launch the store in the same step that finishes the start.

## The night on 119 machines

Only 24 core-hours were left for the night, so the fleet was sized for its worst case, in which every
step runs to its timeout: 112 workers and seven 2-core machines. The whole sequence was scripted,
rehearsed in network namespaces on one machine, and started without a pause between its steps. It
used 13 core-hours, so a fleet of about 200 workers would have fitted had we known the speed.

The figures were in `docs/fleet.md` at commit 840aa14. What they showed:

- The rehearsal found that a worker's executor JVM never got the launcher's compiler options. With them
  a cold worker gave 10.4 and 10.8 results a second, against 8.4 and 8.5.
- The primary used 1.1 cores at about 900 real results a second, and 1.8 cores at 5,400 synthetic ones.
  Batches of real results were small (about 6 runs) and carry signatures. So the synthetic test
  flatters the store, and 1,000 warm workers would need a larger primary or larger batches.
- New recovered states did not dry up: a third of the last tenth's runs still found one, because a
  full-size run affords only two probes.
