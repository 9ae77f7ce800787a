# The replicated ledger

## Problem

`postgres-ha` was an election in bash and 15 patches of Patroni. It caused 46 bugs, five of which had no known fix, and a failover idled every
worker for 21 to 30 s. The goal is 10,000 workers at about 1,000 results a second, and at most 5 s of idle time when any one control machine is killed or paused.

## The store

One fault decided it. One node lags while 200 keys are acknowledged, and all are killed. The leader returns on a copy with 100 keys, beside the
lagging node, and the third starts later. Each system had three trials.

| System | Failover from a paused leader | Keys with two nodes | With all three |
|---|---|---|---|
| Stock Patroni 3.0.2, strict synchronous mode | 24.0 to 24.1 s | 100 | 100 |
| Stock etcd 3.4.23 | 1.0 to 1.5 s | 100 | 100 |
| The bundled library, copy detection defeated | 1.2 to 1.8 s | Waits | 200 |

The risk is that a bug of the library stops the fleet that looks for it, so coordinators should run a released build.

A prototype kept SQLite in memory, and sent all workers to the leader. On two cores it stored 473 tasks a second for 1,000 workers, and collapsed
with 10,000. It failed over in 2.7 s after a kill and 5.4 s after a pause. Its snapshots reached 282 MB, and paused a node for 2.6 s.

## Decisions

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| What a command is | The updates of a transaction that the leader has run, with the version that it read | The workers' requests. The scheduler would have to be deterministic, also across releases that replay an older log |
| The leader's own transaction | It stays open, and applying its command commits it | Roll back and replay, as the prototype did, which makes every update twice |
| Over 16 MiB in a command | Parts, which wait in a table | A file for the command. Applying it would then wait for the network |
| A snapshot | SQLite's database file, while checkpoints of its write-ahead log are suspended | `serialize`, which is the pause above. `DB.backup`, which returned an error code in a transaction, and left an empty file whose restore erased every table |
| Which values are files | Every BYTEA parameter of 64 KiB or more, below the tables' code | A list of columns, which a new table would miss |
| Files in the other stores | None | Coordinators on PostgreSQL share no disk, and a SQLite ledger is backed up as one file. So no migration was needed |
| When a file is deleted | 1,000 versions after its push, if no row names it | After a time. A pause or a clock jump between a push and its commit would lose it |
| A follower's workers | It sends their requests to the leader in batches | Redirects. Each election would move all connections, and a load balancer would loop |
| An empty directory | A lost disk. Only `fleet init` formats | Formatting when all are empty, which looks the same after a loss of all disks |

The Raft library is now on the class path of the checker's JVM. A target's loader does not see it, and `ArchitectureIT` keeps the checker from calling it.

## The bottleneck was the TLS handshake

The first load generator shared one HTTP client, which pooled a few hundred plain connections. With one TLS connection for each of 10,000 workers, the fleet stored 595
results in its first minute, and had 125,000 failed requests. A timeout closed a connection, and the next handshake delayed the other requests beyond their timeouts.

On JDK 17 a P-256 signature takes 1.2 ms, its check 2.1 ms, and the key exchange 0.6 ms. RSA-2048 takes 2.0 and 0.07 ms, and Ed25519 1.0 and 1.2 ms, so another
key type gains a coordinator nothing. A wrong guess was that the start script's compiler options slow these down: the times were the same without them.

Four changes followed. The machine was overloaded throughout, so the gain of each alone is not measured.

1. The timeout grows from the second consecutive one, and no longer after a round of all coordinators.
2. Each client has its own order of coordinators, so the workers of a failed one spread over the others.
3. A worker keeps a standby connection to its next coordinator. With only the first two changes, one kill of the leader idled a worker for 59 s, at a load average of 120 on 32 cores.
4. An exchange that times out keeps its connection, so that a late answer returns it to the pool.

A worker's timeout went from 5 to 3.2 s, since a paused coordinator idles it for that long.

## Measurements

`benchmarks/fleet-load` with 10,000 workers and tasks of 10 s, on an otherwise idle machine with 32 cores, at fe9576d8. That commit has both stores, and the first
three changes above. The replicated store ran three times with `--tasks 130000 --interval 9`, and pauses of 8 s. `postgres-ha` ran once with
`--tasks 85000 --interval 10 --faults kill-leader,pause-leader`, and a pause of 30 s, since it fails over only after 20 s. Each run took about three and a half minutes.

| Longest idle time of a worker | Replicated | `postgres-ha` |
|---|---|---|
| No fault | 0.3 to 0.5 s | 0.6 s |
| The leader or primary is killed | 2.2 to 2.3 s | 14.7 s |
| It is paused | 3.6 s | 36.6 s |
| It is killed, and returns empty | 1.6 to 2.3 s | |
| A follower is killed or paused | 0.2 to 0.6 s, but it had just failed, and had no workers | |
| **Busy share in the first two minutes, with these faults** | 96.8 to 97.0%, then 99.1 to 99.2% | 60.6%, then 75.1% |
| Disk of one member at the end | 270 to 343 MiB for 140,000 tasks | 995 to 1,011 MiB for 96,000 |

Every audit was clean. The busy share of a whole run is 92%, because its last tasks drain.

The remaining runs shared 16 cores with other work, at load averages of 30 to 180 on 32 cores, once each.

- With all four changes, a paused follower with a third of the workers idled one for 3.9 s, and a killed leader for 9.7 s.
- A night of 2,210,651 tasks took 46 minutes with nine faults, before the last two changes. The audit was clean. A coordinator with a heap of 1,500 MiB
  had at most 2.7 GiB resident when sampled, and ended with 2.3 GiB on disk, about half of it the campaign's search snapshots. Most minutes without a fault were 95 to 99% busy.
  But the whole was 80% busy, and seven faults idled a worker for 7 to 174 s: see [the bug](bugs/handshakes-prolong-failover.md).
- `fleet backup` saved 633 MB in 9 s during that night.
- A stopped `postgres-ha` store of 0.4.0 was started again and imported. `check --attach` then downloaded the same files as from the old store.

The scripts of both PostgreSQL stores were deleted after these runs. 866e6d88 is the last commit of this work that has them.

## A queue for handshakes

These runs had 10,000 workers, their generators and three coordinators on six cores of a machine at a load average of 40 to 100. Each ran once.

| Version | JDK | Timeouts while the workers connect | Longest idle time after a kill of the leader |
|---|---|---|---|
| Before | 17 | 12,600 | 5.3 s |
| A queue in order of arrival, in the coordinator and in the generator | 17 | Over 100,000, and no end | 20.5 s |
| The newest first | 25 | 1,450, then 1,750 | 4.7 s, then 5.1 s |
| Also the two changes below | 25 | Not counted | 3.9 s and 2.3 s |

The JDK changed with the order, so the gain of each is not known. In order of arrival, the generator's queue served only connections that had timed out.
A semaphore around the handshake would block the server's threads, and a limit on unfinished connections would let silent clients hold it; neither was built.
A wrong guess was that Jetty advances a handshake when it fills an empty buffer.

After a kill of all three coordinators, all workers were back in 64 s. One coordinator reached its limit of 20,000 file descriptors, so it now stops accepting before that.

- **A cycle read every open task and every worker,** which was about half of its time. With partial indexes, the two queries take 1.1 ms instead of 6.4.
- **Workers return to a recovered coordinator.** When all returned within 20 s, its cold JVM idled them for up to 3.7 s. They now take up to 80 s.

A night of 2,210,890 tasks then took 40 minutes on those six cores, with nine faults, beside builds and tests at a lower priority.
The audit was clean. A coordinator had at most 2.3 GiB resident when sampled, and ended with 2.3 GiB on disk.
The workers were 93.3% busy, which misses the goal. Seven faults idled a worker for over 5 s: 5.6 to 9.0 s, and once 64 s.
Most of these peaks came while a coordinator caught up, and the longest had no timeout in its first 20 s.
So the likely cause is that the leader's one transaction thread lacked CPU. [Separate machines](fleet-on-machines.md#ten-thousand-workers) test that.

## What a snapshot costs

Every snapshot still copies all task rows: 445 MB near the end of that night. It runs on its own thread. In the last full minute, with 2.2 million rows,
the workers were 99.1% busy and waited at most 0.9 s. So packing the rows into files was not built. A ledger with a week of such nights is not measured.

Each replica verifies half a MiB of its files a second, in turn. Otherwise the copies of a file that nothing reads could be damaged one after the other.
