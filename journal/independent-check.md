# Independent check

## Problem

The project's tests were written together with its code, and share its assumptions. This check started
from the documents alone, and drove the built command with throwaway scripts on one loaded 32-core
machine, over loopback. Explanations of causes are model-labelled.

The fault runs and replays used commit `1d158c4`. **They were not repeated on the final commit.** Only
the fixes below and the deciding case were checked on later ones, up to `e5fc5d6`.

## Promises and results

| Promise | Method | Result |
|---|---|---|
| Saved writes survive, reads are linearizable, and a refused write has no effect | `cluster up` with five voters and a spare, and 12 HTTP clients for 90 s. Twice each: `kill -9` of the leader, of two voters and of all nodes; a paused leader; a wiped directory; snapshots; a voter change; a voter change with a killed retained voter. A separate script checked the clients' record | 25,040 calls and 5,809 acknowledged writes: none lost, stale, forked, out of order or applied after a refusal. `validate` passed 482,560 events |
| A restart gives one coherent history with its voters | The same run, and the deciding case with `snapshot-and-voters-saved-separately` | The mutant gives `data: correct`, `voters: incorrect`; the good library passes its finding |
| Findings replay exactly | 10 findings of 6 mutants, by seed and by file. JDK 17 with G1, a Turkish locale and sequential identity hashes; JDK 25 with ZGC, an Arabic locale and one core; two time zones | 40 of 40 digests equal. On another build, `replay` says so |
| No false alarm | Good library: 9,000 default runs; after the fixes, 22,000 runs that each ask for a lost disk, with I/O errors, 12,000 of them on slow disks | No alarm, no inconclusive run |
| No result is lost or counted twice | 9,000 runs on `fleet up` with three workers. Killed: workers, their child JVMs, coordinators, all of these at once, the submitter and PostgreSQL. Paused: workers and coordinators | SQLite (13 faults) and PostgreSQL (12 faults): 9,000 distinct run ids, and the local campaign's digest |
| A local campaign resumes | `kill -9` three times on 1 thread, then completed on 4 | The same digest, and `runs.ndjson` equal to the SQLite fleet's byte for byte |
| Flags, exit statuses and fields are as specified; an empty campaign is no pass | About 85 commands with good and bad input | Defects 3 and 4, and the open points below |

Not checked: `postgres-ha`, several machines, a fleet with a mutant, 8 threads against 1, and 20 MB
snapshots on the real cluster.

## Defects found and fixed

1. **An I/O error excused every later stall or endless loop of that incarnation**, even a short write
   that the library had handled. Now a stalled node is restarted and the final checks begin again, and
   no fault excuses a loop.
2. **A backlog could satisfy the final quorum check.** The isolated voters had acknowledged the write
   before their isolation. In a scripted case, a faulty library passed 9 of 20 runs; now it passes none.
   The write must now follow the end of every voter's log.
3. **`--library good.jar --library faulty.jar` passed**, because the first jar hid the second. Two
   versions of one class are now refused.
4. **`--baseline DIR --output DIR` could not resume** after a kill, and an interrupted campaign's
   `runs.ndjson` replaced the finished one in `previous/`.

The first two showed only in the runs that *passed* with a mutant that should always fail. The mutant
itself counted as caught, so a detection table would not have shown them.

## Are the replaced checks as strict?

Two commits changed the final checks and the vote rules to end false alarms. Each row is a new patch
to the library, except the last. The table counts violated runs; every run asks for a lost disk.

| Bug | Runs | Before | After |
|---|---|---|---|
| **"Let slow disks empty their queues before the final quorum check"** | | | |
| The leader never ends a catch-up | 600 | 475 | 478 |
| The follower never ends it | 600 | 475 | 478 |
| The leader never counts the node again | 600 | 115 | 116 |
| The catch-up ends only at one exact index | 600 | 116 | 84 |
| **"Fix four alarms that follow a lost disk", with the commits up to the fixes above** | | | |
| The node votes while it catches up | 1,500 | 791 | 807 |
| The catch-up ends too early | 1,500 | 40 | 39 |
| `catch-up-forgotten-at-restart` | 1,500 | 365 | 376 |

Every bug is still caught. The fall to 84 is probably a change of workload, not of the rule: without
traffic that bug's catch-up can really end. Those 32 runs were not inspected. With the later commits
and the fixes above, the first row is 491. In 19 of 24 sampled passes the node had left the voters; the
three others that were inspected showed defects 1 and 2.

The second commit narrows one rule: a second vote after a lost disk is now checked only in a complete,
ordered trace, so not in a real cluster's.

## Open points

- A script whose waits time out passes. `require.situations` guards against this.
- `validate` passes a trace that holds only one of four nodes. It lists the others as not observed.
- A short write excuses any later exception of the same incarnation.

The replaced assertion of the three-night test was checked by a model that did not write it. It still
requires an ongoing finding and allows only the remaining bug's rule, and it now checks every status
against the second night.
