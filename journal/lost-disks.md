# Lost disks

The stamps below detect only some rollbacks. [Disk rollback](disk-rollback.md) adds the quorum rule that covers the rest.

## Problem

Raft assumes that a node never forgets a vote or an acknowledged entry. A node restored from a
backup, or given an empty disk, has forgotten both. With A,B,C: A and B commit an entry, B loses its
disk, and B then elects C, which lacks the entry. The node must catch up before it votes, and a
restart of all nodes must still need no operator.

The options were compared by reasoning; only the last was built.

## Detecting the loss

| Option | Outcome |
|---|---|
| Every restarted node abstains until a leader has confirmed it | Detects everything, but after a restart of all nodes nobody can vote |
| Give the node a new identity and replace it by a membership change, as Kafka does with directory ids | Handles an empty disk. A restored backup has the old identity |
| A handshake with a majority before the first vote | Adds a round to every start, and blocks a node whose configuration is stale and whose old peers are gone. With three voters it detects no more than the next option: the stale peer alone completes the majority |
| An incarnation counter, raised at each start and remembered by peers | Misses the commonest case: a backup taken since the last start comes back with a counter that looks new |
| **A stamp in every message, echoed by the peer** | Chosen |

The stamp counts hard-state writes, not starts, so every term and vote advances it. Two starts from
one image reach the same count, so the stamp also holds a random storage id, drawn at each start.
The check needs no extra message: the vote request itself carries the candidate's echo, and is
handled after the check. A rollback of log entries alone leaves the hard state unchanged; the
leader's match index in each append request covers that.

Peers save a stamp only when its storage id changes, and that write does not hold back messages.
Saving every version would make two nodes write in turn for ever, since each write advances the
writer's own stamp.

One hole showed only under the checker, in 68 of 3,000 runs of a scenario that restores an old copy:
with pre-vote off, the restored node could time out before any peer reached it, and vote for itself
in a term in which it had voted before. Its peers rejected the request, but it had voted before it
caught up. A node now uses pre-vote after every start, until a leader or a quorum has accepted its stamp.

A second hole showed in 1 of 3,000 runs: followers never talk to each other, so a lagging follower knew
nothing of the restored one's later life, and got its vote. Each new stamp is now announced to all
members. Relaying stamps in the leader's heartbeats would also survive a lost announcement, at the
cost of one stamp per member in every heartbeat.

## Ending the catch-up

The first idea was to count the node again once it holds the leader's commit index. That is unsafe
twice over:

- The leader may be stale. The node had promised a higher term and forgot it, and the two would form
  a quorum. So nothing that the node says is counted while it catches up.
- The node may have voted for a candidate that is still collecting votes. A second vote in that term
  could elect a second leader.

So the leader appends a no-op after it learns of the loss, and waits until that commits without the
node. A quorum then holds an entry that no earlier candidate has, so no such candidate can win. The
price is that a group of two voters cannot repair a lost disk.

## What three million runs found

A soak of the good library, a quarter of it with a lost disk in every run, raised four kinds of alarm.
All involved a lost disk, and the default campaign hit them about once in 200,000 runs.

| Alarm | Wrong side | Cause and fix |
|---|---|---|
| `no-progress`, no leader | Library | B held an uncommitted joint configuration that needed D's vote. D, still a learner in its own log, had the newer log, so it refused B and never campaigned; the third voter was catching up. A node that refuses a candidate for its log now campaigns even as a learner, and retires after it has committed |
| `double-vote` | Model | A node caught up under a leader of a lower term than it had voted in, and later voted in that term again. The no-op argument above makes the old vote useless. The model now holds a lost vote against the node until an entry created after the loss is saved |
| `vote-for-stale-log` | Model | Such a node campaigned in one term twice, and the model judged the grant by the first request. It now uses the newer log |
| `no-progress`, no quorum | Simulator | The final check wrote once a heartbeat, faster than a disk with 20 ms syncs could follow. It now backs off exponentially |

## Rollbacks in generated runs

An episode that merely orders its steps well cannot keep a rollback detectable: armed crashes, message
loss, guided faults and the shrinker all disturb it. The engine therefore decides. `RollbackGuard`
tracks which peers have handled a response of the node's current incarnation and then gone idle, and
`roll_back_disk` injects nothing unless all have. It reads no stamp, so it suits any library. It is a
capability of its own, because a library that handles an empty disk by a new identity cannot handle a copy.

Designing the guard exposed a bug that loses data. Every start raised the version. A node on an old
copy that restarted a few times while cut off overtook the version that its peers remembered; they
accepted it, and it voted for a log without a saved entry (20 of 20 seeds of the script in `DiskLossIT`).

| Option | Outcome |
|---|---|
| Exempt the node from faults until a peer has reached it | Built first, and passed 78,000 runs. It hides the bug. Removed |
| Keep a history of storage ids in the hard state | The peer has already replaced its evidence with the higher stamp |
| **Save the new storage id with the first handled message, not at the start** | Chosen. Restarts alone write nothing. The first response after a start waits for one hard-state write, which used to overlap the recovery |

The scenario of the mutant `serves-before-recovery-finishes` had relied on that write to keep the
recovery open. It now restores a 4 MB snapshot, and fails 40 of 40 seeds.

After the fix, 498,000 runs on 24 campaigns with `faults: {disk_rollback_percent: 100, lost_disk_percent: 0}` raised no alarm
and left no run undecided. The guard allowed the rollback in 293,389 of them; in the others a peer had not heard from the
node, or a guided branch had replaced the episode. A third of the campaigns had syncs of 10 or 20 ms with stalls,
a third had more crashes, I/O errors and message faults, and a third had the defaults. The last 108,000 runs
included slow calls and read errors. None was full-size.
