# Audit of the fleet and the key-value server

A model that wrote neither listed what the brief and the manual promise, and checked f0f6de75 against that list. It wrote only the six fixes below.
Its scripts share no code with the product, and are not in the repository. They took 510 s on three shared cores, over loopback, on JDK 25.

| | Held | Broke | Not covered |
|---|---|---|---|
| Fleet | 59 | 0 | 16 |
| Key-value server | 30 | 0 | 10 |

The same checks, with another seed, gave the same counts on 5903ae31. Before the fixes, two of the fleet's promises broke: one replica's directory
can be restored although a file is damaged, and a restore is either refused or gives a cluster that serves.

## The fleet

Three coordinators replicated the ledger over TLS, with a proxy on each link. Three real workers and three `check` commands ran behind proxies that recorded their requests.
Further clients uploaded files of uneven sizes and popularity, submitted campaigns, and created and revoked tokens. All three campaigns outlasted all 18 faults:

- The leader was killed, paused, cut off, and returned empty. It also returned on an old disk beside a stale follower. A follower was paused. All were killed, and one returned empty.
- Workers were killed, terminated, paused, wiped and cut off, lost their responses, and returned with an old spool. Executors and clients were killed and paused.

| Check | Result |
|---|---|
| Nothing acknowledged is lost or counted twice | 315 results, 120 files, 85 submissions and 82 tokens, in 1,545 exchanges |
| With `--runs`, the digest, `runs.ndjson` and the findings equal those of one process | 1,200 runs of the good library, and 320 of a mutant |
| Under a time limit, the report counts each acknowledged run once | 1,473 runs |
| The loss of one coordinator idles a worker for at most 5 s | At most 3.3 s. The workers had a lower CPU priority |
| A returning coordinator is ready only with every file | After both empty disks and the old one |
| A backup under load, and the directories of a majority, hold what was acknowledged | Restored to five and to three coordinators. Two of the five then lost their disks |

The other checks cover tokens, shares, priorities, expiry, conflicts, failing runs and merges, SQLite, and the import of 0.4.0 from SQLite and PostgreSQL.
Shares were counted with a scripted worker of 100 threads.

Not covered:

1. A power loss. A kill keeps the page cache; see [real machines](fleet-on-machines.md).
2. A night on 1,000 workers, and 10,000 workers in bounded memory and disk.
3. The verdict's deadline, also with 5,000 findings.
4. An executor's memory limit, and a worker that lacks disk space or heap.
5. An overloaded ledger, and the answer `degraded`.
6. PostgreSQL as the live store under faults, its refused settings, and the restore of its dump.
7. Ledgers of 0.1.0 to 0.3.0, and a stopped `postgres-ha`.
8. The `-D` options of a campaign.
9. The refusal of other certificates on the Raft port, and of plain HTTP off loopback.
10. The background verification of a file that nothing reads.
11. `fleet up`, the systemd units and the Kubernetes files.
12. The content of the pages, and the history of findings.
13. A run that exits its JVM or exceeds `--run-timeout`, and `fleet runs`.
14. That a time limit omits an outage. Time in the queue was checked.
15. Renaming a host, and `fleet prune`.
16. The width of a merge check, and its exit from the queue.

## The key-value server

Ten clients sent 11,941 requests with skewed keys to five voters and a spare, and 1,844 writes were acknowledged. The history was linearizable.
Its twelve faults were kills, pauses, partitions in one and in both directions, and replaced disks, some during a voter change. Twice, old disks
met two stale voters with copy detection defeated. One voter was killed while it caught up by a snapshot across a voter change.
A backup under load, and the export of one current and two lagging voters, were restored and read back.
A group of three covered copy detection, damage, limits, conflicting histories and the files of 0.4.0.

Not covered:

1. A power loss.
2. Snapshots over 2 GiB, and commands of 16 MiB.
3. That a slow follower never slows the leader.
4. That a leader with a blocked disk or state machine gives up its leadership.
5. The limit of 1,024 connections, and overload.
6. A wrong or changed `peer-key`.
7. Adding or changing an address in `cluster.json`.
8. `cluster up`, `cluster load`, and a group of one voter.
9. Files of releases before 0.4.0, and `cluster adopt`.
10. Repeating a backup, an export or a restore after a crash.

## The checks can fail

The audit also ran on builds with 48 planted bugs, such as an upload that is acknowledged before its push, or a larger quorum that is only a majority.
The checks of a history also get a corrupted copy of it in every run. So 56 of the fleet's checks and 27 of the server's were seen to fail.

These were not: the same command starts a new campaign after a download; 0.4.0 refuses an upgraded ledger; no coordinator or worker exits by itself;
the server opens the files of 0.4.0; any minority of its voters may be down; a voter that is killed in an install recovers.

Two checks were wrong at first. One corrupted a digest to 0, which is the true digest of a Shrink task. The other used a run timeout of 20 ms,
which also failed the merge; it now checks that, and a library that exhausts its heap checks the failing run.

## What reading found

The faults found nothing, as in every earlier check. Reading found six bugs, all in paths that only a damaged disk or a restore takes:

- [A file whose read fails was never replaced.](bugs/unreadable-file-is-never-replaced.md)
- [A backup could lack a file.](bugs/ledger-backup-lacks-damaged-file.md)
- [One damaged file stopped a restore.](bugs/damaged-file-stops-ledger-restore.md)
- [A long log stopped a restore.](bugs/ledger-restore-times-out-on-long-log.md) The guess that any night's log would do so was wrong: it took half a core.
- [A replica's working copy was imported.](bugs/replica-working-copy-is-imported.md)
- [A restore onto new hosts kept the old certificate.](bugs/restore-keeps-certificate-without-new-hosts.md)

It found none in the tokens, the shares, the expiry, `HandshakeLimiter`, `DiskGrowth` or the copy detection.
Nor did it find a lost result or a false pass in the changes to the fleet, the library and the campaign between ec6821a5 and f0f6de75.

| Changed test | Verdict |
|---|---|
| `HandshakeTest` | Stricter. It pinned the open bug, and now asserts the limit, that the queue drains, and that silent clients hold no thread |
| `MemoryBudgetTest` | Every value is still exact. Two limits rose with the product's, and the test of the open bug became a bound for all sizes from 3,000 MiB |
| `RunningTaskTest` | The deleted test of an open bug repeated an assertion that remains |
