# The fleet on real machines

## Questions

One machine with 32 cores cannot answer these.

1. **Does a power loss of one or all coordinators lose anything?** A killed process keeps its page cache, so no local test depends on a sync.
   Three coordinators and one machine for the clients answer it.
2. **Does a night hold on Ratis?** Sleeping workers download no jar, have no memory limit and produce no findings, and one machine has the memory for
   about 25 real ones. A few dozen machines of 1 core and 4 GiB show whether a worker fits, and whether failures cause errors. Only 1,000 show
   whether the coordinators, the single merge and the report keep up with their downloads, results and findings.
3. **Do 10,000 workers fail over within 5 s when no cores are shared?** On six shared cores they did not, but there a restarting coordinator takes the
   CPU of the other two. Three coordinators and one machine for the load answer it.

All machines were virtual, ran JDK 25, and used TLS. Their traffic went through tunnels on their own cores, and their processors differed by up to a factor of two.

## Power loss

Three coordinators of 2 cores served 1,000 sleeping workers at about 400 results a second, and `WriteRecorder`, which uploads files and submits campaigns.
In eight minutes, one coordinator lost power six times, and all of them eight times: also during their recovery, with one cut off, and with slow disks.
`benchmarks/fleet-record` then compared the clients' own records with each stopped replica's SQLite file and files.

| Acknowledged | Lost or stored twice, on any of the three |
|---|---|
| 191,193 results, 1,396 files and 1,394 submissions | 0 |

The loss of one coordinator idled a worker for at most 4.0 s, and that of all for 14 to 22 s. In a control whose `fsync` did nothing, one power loss
left all three with a damaged Raft state. On these disks any `fsync` saves all renames, so the test cannot show a missing sync of a directory.

## A night on Ratis

`check examples/nightly.yaml --target ratis --time-limit LIMIT`, once each. A worker had 1 core and 4 GiB, and downloaded 21 MB of jars.
Coordinators lost power or were paused, one at a time, and so did a tenth or more of the workers. The small nights also had partitions.

| | First | After two fixes | Largest |
|---|---|---|---|
| Workers, and limit | 36, 10 min | 36, 10 min | 496, 20 min |
| Runs | 9,159 | 13,596 | 554,817 |
| Full-size runs, and those in a core-hour | Not recorded | 1,861; 310 | 75,703; 458 |
| Findings | Not recorded | 131 | 264 |
| Busy share until the limit, with the faults | Not computed | 95.2% | 95.9% |
| Longest idle time at a coordinator's fault | 3.1 s | 3.2 s | 4.8 s |
| From the limit to the verdict | None in 340 s | 80 s | None in 387 s |
| Errors | Not recorded | 0, and 2 inconclusive runs | At least 3; 80 with the inconclusive runs |
| Executors killed for their memory | 12 | 4 | 362 |
| Acknowledged results; lost or stored twice | Not compared | 1,884; 0 | 44,655; 0 |

The first night showed [waits that prolonged themselves](bugs/own-writes-prolong-a-progress-wait.md), and [executors beyond 4 GiB](bugs/executors-exceed-four-gib.md).
In the largest, the coordinators had 4 cores each, at most 1.6 GiB resident and 1.1 GiB on disk. A merge took 0.5 s on average.

So the control plane holds, but the night does not: [slow runs](bugs/slow-runs-delay-a-nights-verdict.md) cost it the verdict's deadline, and they and the memory limit cause errors.
The second night had met both goals, because 13,596 runs rarely include such a run. At the measured rate, 1,000 workers would make 200,000 full-size runs in 26 minutes.
No more than 500 machines were available, so 1,000 workers are not confirmed. Nobody has judged these findings for false alarms.

## Ten thousand workers

The load generators of `benchmarks/fleet-load` ran on one machine of 8 cores, against three coordinators of 4 cores, once. They stored 610,784 tasks
in ten minutes, and were 97.4% busy, with the faults and the drain at the end. The audit was clean.

| Fault, until the coordinator had caught up | Longest idle time of a worker |
|---|---|
| None | 0.8 s |
| A follower loses power | 3.6 s |
| A follower is paused for 30 s, twice | 3.8 and 3.9 s |
| The leader loses power, and returns with an empty disk | 3.5 s |
| The leader is killed | 1.8 s |
| The leader is paused | 4.1 s |

No catch-up delayed a worker here, whereas at a similar size it did [on shared cores](replicated-ledger.md#a-queue-for-handshakes).
This run had only 28% of a night's tasks. A [later run with all of them](day.md#a-nights-tasks-on-10000-workers) missed the 5 s in three of six faults.
