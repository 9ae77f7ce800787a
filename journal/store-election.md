# Electing the store's primary

## Problem

Kill all three members of `postgres-ha`, restore an older copy of the primary, and start it and the asynchronous standby
45 s before the synchronous one. On loopback, with 1,000 acknowledged rows, the old disk was promoted and served 100. The
store then did not become ready in the 120 s after the third member started.

Patroni decides from etcd, which names the last primary and its synchronous standby, and from the members that answer. It
trusts a disk. Its only check is that a candidate is within 1 MiB of a position that the primary last wrote to etcd. The
earlier guard, which let the member's own lock expire, helped only while the synchronous standby was up.

## Options

| Option | Verdict |
|---|---|
| Set `maximum_lag_on_failover` to 0 | Not built. The position in etcd is up to 2 s old, and etcd's disk is restored with PostgreSQL's |
| Write each commit's position to etcd | Not built. A second synchronous write for every commit, and the same old etcd |
| Commit on both standbys | Not built. One member down would stop the store |
| **Compare the members' logs before every promotion** | Chosen. It costs nothing on the commit path, and needs nothing from etcd but the lock |

The rule is the one for a Raft group with a rolled-back disk. A server is unconfirmed from its start until it has caught up with
a primary. Two confirmed standbys suffice, because one of them has each commit. Otherwise all three members must answer,
and at least one of the two that had a commit still has it. The later log is the one with the higher timeline, then position.

When two standbys are confirmed, a third, unconfirmed member is no candidate even if it is ahead. If it were promoted and died at
once, the two could elect again and reuse its timeline number.

Patroni starts every server as a standby, so `pre_promote` sees every way of becoming the primary. A refusal alone deadlocks, though:
Patroni rewrites etcd's `sync` key to name only the candidate *before* it calls the hook, so the right member would never race again.
Rewriting that key from outside can race with a legitimate promotion. So the winner's monitor creates the leader key itself,
which is atomic, and its Patroni promotes it "because I had the session lock".

## What failed

- **The old disk won the first version of the election.** Patroni recovers a crashed primary in single-user mode with
  `archive_mode=on`. That writes a checkpoint and switches the segment, so the old disk stood at 0/50000A0 and the standbys, with
  900 more rows, at 0/406D0C8. We had expected a checkpoint of about 120 bytes, and recovered such a disk as a standby in `run-patroni`. But that
  step was skipped, apparently because `pg_ctl status` took the killed server's pid for a live one. It would also have missed a disk that is
  replaced under a running Patroni. Now Patroni's `postgres` is a wrapper that replaces single-user mode itself.
- **The wrapper's server did not stop** for 40 s, until Patroni killed it. The likely cause is a standby that was ahead and streamed from it:
  a sender waits for its client to report exactly the position sent. It now listens on no port.

## systemd

`systemd.kill(5)` says that with `KillMode=mixed` the remaining processes get SIGKILL once the main process has exited. `run-patroni`
replaced itself with Patroni and killed it after a clock change, expecting PostgreSQL to keep running. `KillMode=process` would leave a primary
with no Patroni after `systemctl stop` timed out. The script now stays the main process, and restarts Patroni as its child.

## A ledger that is restored under a coordinator

A coordinator remembered how many rounds it had closed, and leased only later ones, so the reopened rounds never ran. Recomputing them is safe
only if every result repeats, and an error need not: later rounds were planned from it, and the client and every worker hold those plans. So a
reader that finds one of its closed rounds open again stops the campaign, with the cause. The check is a write, so that a deposed primary's
stale answer cannot stop anything. Open rounds are simply published and run again.

## Checks on loopback

One run each, with Patroni 3.0.2 and etcd 3.4.23.

| Case | Result |
|---|---|
| The case above, through etcd's v2 API and through its v3 API | No primary for 45 s; ready 14 and 11 s after the third member started; 1,000 of 1,000 rows |
| Kill the primary and leave it down, twice | Writes resumed after 21 and 22 s |
| Upgrade member by member, discard old log segments, kill all, and restore a copy of the first primary from before the upgrade | Ready in 28 s, with every row and three healthy etcd members |

`StoreRestoreCheck` keeps the restarts with an old or empty disk, the forced start and the restored ledger as tests.
