# Kinds of bug that no run could show

## Problem

A second set of 20 mutants from public reports was scored at commit b1ccd5b, before anyone who worked on the checker had
read them: 15 were found, 14 of those within 42 CPU seconds. The other five survived 600 seconds, about 26,000 runs. As with
the first set, no miss was a matter of search. Each needed a fault or a rule that did not exist.

## Method

While that score ran, I listed what the library promises and no run exercised, and built it. That list covered one of the
five misses (the unanswered read) and half of another (messages were never encoded). So reading the checker for gaps finds
real ones, but is no substitute for other people's bugs: expect a third set to have misses too.

| Miss | Kind | Change |
|---|---|---|
| `pending-reads-dropped-at-step-down` | A future never completes | `reportRequest`, for every method that returns one |
| `append-batch-limited-by-count-only` | The wire format; a backlog above the limit of one command | `network.encoded`; commands that exceed the limit together |
| `read-joins-round-in-flight` | Responses that outlast a leadership | A template with `deliver_late` and bursts of reads |
| `sender-checksums-damaged-snapshot-block` | Damage without a restart | `damage_disk` |
| `recovery-writes-before-freeing-space` | A full disk that only the node's own garbage keeps full | `FullDiskCheck` |
| `empty-snapshot-keeps-previous-state` | Empty content | `traffic.degenerate_percent` |
| `entry-above-batch-limit-never-sent` | Messages that multiply | `StormDetector`; the event queue was also quadratic in a burst |
| `snapshot-remainder-overflows-int` | Offsets above 32 bits | A short run with one such snapshot |
| Two guards on votes of other incarnations | A node forgets an election that it won | A template; `skip_count`, so that older messages arrive without the newer |

`mutants/kinds` has one example for each further kind on the list. I did not score these one by one on the earlier commit. A build with 17 of the 18 first failed there
after about 1,100 runs. With the new faults and checks, 16 were found within 300 runs, and the others after 815 and 3,231.

The library cannot reach `install-keeps-suffix`: it skips a snapshot whose last entry its log contains, checks that again
when it freezes the log, and otherwise discards the whole log.

## Decisions

**A snapshot of zero bytes** cannot carry the index and digest by which a restore is judged. Keeping them in the run fails for
probes, which have only a disk. Resetting the index to 0 breaks every rule that needs it to grow. So one command resets the
digest, and the adapter passes the snapshot's index.

**The full disk** could stay full until the node starts, but the checker does not know which files are obsolete, and a correct
node may need more space than they hold. The next recovery that succeeds shows both numbers. As a claim about every write, this
rejected `legal/alternating-hard-state-files`, which rewrites its hard state first. The library documents the order only for its log, so the
claim names files.

**A bare majority.** The first version let every failed node keep any links. The good library then stalled in 4 of 25,000 runs:
without pre-vote, a voter with a fast clock that sends but does not receive starts each election first. That is Raft's known
limit and the purpose of the setting, so a target now states for which settings it claims more than isolation.

**Unanswered requests** were first awaited in an idle cluster. `legal/snapshots-deferred-during-transfer` resumes a deferred request at
its next commit, and raised an alarm in run 125. The wait now makes about 300 writes (19 were too few), or stops a node that was removed.

**Dropped:** requiring a stable leader during a partial partition. My example for it, `pre-vote-granted-despite-leader`, passed
4,000 runs: it deposes one leader, whose log is then too old to win again. The check that replaced it allows no such election. It first
asked for pre-vote only on that follower, and raised a false alarm once in about 60,000 default runs: a removed node without pre-vote had raised the
follower's term. Now all nodes need it.

**Real defects** in what counted as correct: 0.1.0 stalls when one of two voters loses its disk, so it does not claim `SMALL_GROUPS`; and
`legal/snapshots-deferred-during-transfer` never took a snapshot on an only voter whose learner had installed one. Its deferral is now bounded.

**Wrong guess:** that a uniform choice of file would do for `damage_disk`. With the template only in runs that have an install,
12,000 runs missed the mutant. With the choice by size and the template in half of all `corrupt` runs, 151 found it.

## Cost

Every fourth mutant of the catalogue, 16 in all, with one seed and a cap of 90 s, side by side on a loaded machine: a geometric mean of
27.7 CPU seconds at commit aeb0ae1 and 28.0 at 964cc8b, with one miss each. That excludes only a large cost. The changes were not measured one by one.

## A third set

24 more mutants from public reports were written from the library's source alone, and scored at commit 939d0b0: 20 were found, all
within 53 CPU seconds. The other four survived about 37,000 runs each. Their triggers were argued from the source, not scripted.

| Miss | Cause | Change | CPU seconds after it, three seeds |
|---|---|---|---|
| `failed-snapshot-blocks-later-snapshots` | An I/O error excused every later stall of its incarnation, and guided runs ended with a restart | `PROGRESS_AFTER_IO_ERROR`; `check_steady_state` before that restart | 31, 34, 39 |
| `catch-up-never-times-out` | Requests were awaited only after all nodes had returned | `hasRequestTimeouts`; requests that name a failed node | 31, 35, 44 |
| `read-lease-survives-abandoned-transfer` | A leader that was cut off was only replaced after a timeout | A template with a late order to campaign | 25, 26, 59 |
| `hard-state-writer-loses-wakeup` | One task in 1,024 could be preempted, and this one runs about 20 times a run | Some runs can preempt every early task | 45, 139, 140 |

Reading the checker after writing the set, I predicted misses for `demoting-snapshot-refused`, `follower-leaves-last-batch-unflushed` and
`log-writer-exits-while-node-runs` too. All were found, the last by accident: the check under load charged a follower's excused stall
to the leader. It now charges the follower, and the new capability finds the mutant.

18 quick mutants that were aimed at suspected gaps then left 11 survivors after 110 seconds. Five led to changes, and were found in 27 to 86 seconds:

| Survivor | Change |
|---|---|
| An abandoned voter change blocks later ones | `check_steady_state` removes a follower. An addition could be abandoned again and again on a slow link |
| A superseded snapshot blocks later ones | A tenth of the focused runs end with `check_steady_state`; races never had it |
| An acknowledgement from an earlier term counts | A template in which a leader is elected again before its late responses arrive |
| A read counts learners, or omits the outgoing voters | A template in which a leader keeps only its learners |

The other six remain: a failed listing taken as empty (probably harmless here), files left open by a stop, a snapshot request that is acknowledged early, damage to the last
batch of an older segment, a request to make a voter a learner, and over 1,024 held messages.

Twelve mutants of the catalogue, one seed: a geometric mean of 21.6 CPU seconds at commit 939d0b0 and 18.1 at 925a6bb, which also has unrelated
speed-ups. That excludes only a large cost. `failed-transfer-keeps-snapshot-open` took 51 to 91 seconds in four seeds before, and 98 to 120 in three after.
Two more seeds ended in an error: each checkpoint of the attribution held a map of all files synced so far. With that map bounded, they take 71 and 88.

## Still out of reach

Terms above a few hundred, indexes above 70,000, node ids above 8, values that imitate the library's own records, other
locales, a monotonic clock that restarts with the machine, damaged messages, the library's own transport, memory growth, a
snapshot request that is acknowledged early, and the start modes `RESTORED` and `TRUSTED`.
