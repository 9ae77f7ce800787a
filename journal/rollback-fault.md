# Injecting and judging a disk rollback

## Problem

The simulator restored an older disk only after every peer could detect it. That was a schedule avoided because the
library would fail, and it hid real data loss: on five real processes, one restored directory lost acknowledged writes.

## Injection

The guard is gone. `copy_disk` takes a copy now or within the node's Nth next event, so also between two storage calls,
and `roll_back_disk` restores it now or after the Nth next event, so also in the middle of an election. Messages of the
lost incarnation stay in flight. Counting events, not storage calls, matters for the rollback: a vote leaves after the
last storage call of its task, and the next call may be a whole election later.

The default campaign finds the released library's loss after 40, 258 and 314 runs (seeds 1 to 3), with a rollback in 8% of its
small runs.

## Judging

| Option | Outcome |
|---|---|
| Keep the abstention rules of a replaced disk | No library can meet them. After a restart of all nodes, the rolled-back one looks like the others, and they must vote |
| Void the node's votes that contradict its lost promises, and require the other electors to meet every majority | Fires earlier than the damage, but presumes one design. A library with crash vectors voids the *old* promise instead, and would get a false alarm |
| **Judge by outcome: two leaders, a lost saved entry, a stale read** | Chosen. It needed a new disk origin, `rolled_back`, so that an empty or announced disk keeps the stricter rules |

The cost is that a bug must do its damage before it is seen. With a rollback in every run, 3,000 runs find three of the six
patches in `mutants/guards` (after 3, 1,554 and 2,859 runs). The other three need a message of a dead incarnation to arrive
within one term of the new one; the library's own tests cover them.

## Bounded searches

`ModelSearchTest` proposes every rollback to a prefix with an earlier term, and shows that the model rejects each state that
breaks a promise. A leader that lacks an entry which an *earlier* term saves *later* is seen only by the check at the end of
the trace, so the search calls that too.

That says nothing about the library's protocol, so `RollbackSearchTest` searches an abstract specification of it, in which
requests of dead incarnations stay deliverable. Without each of four guards it finds a counterexample. The one for
confirmation by a round of heartbeats needs five nodes and 11 steps: with three, the candidate that holds the old vote is
in every confirming quorum. A wrong guess: without the incarnation id in vote responses I expected a leader with a stale
log, but the shortest counterexample wins one term twice.

The quorum with an unconfirmed member needs `n + 2 - majority` voters, not always one more: two majorities of an even group
already share two voters.
