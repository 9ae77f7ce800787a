# The protocol model

## Problem

Every run and every probed recovery needs a verdict, with no false alarm, and 200,000 runs of 50,000 events leave a few
milliseconds for each. The verdict must cover a crash between two storage writes of a snapshot install, and answer for
data and voters separately.

## Options

| Option | Speed | Why not, or why |
|---|---|---|
| TLC on a trace specification, as etcd-io/raft and CCF do | 8 to 26 events a second on etcd's example trace | Hours for one run. Those specifications save all state in one step or have no disk |
| A client-history checker (Porcupine, Elle) | Fast enough | Sees neither disks nor voter sets, so a lost entry shows only after a further election |
| A set of possible states, forked at each crash | Not built | The recovery reports which branch was taken, so two bounds decide the same question |
| One pass over a shared history tree | 1.4 to 2.3 ms for 52,000 events | Chosen |

A tree node stands for an entry and all before it, and carries the configuration and the state digest there. A log, a
snapshot, an acknowledgement and a commit point are one reference each. Truncation rolls the configuration back for free,
and capturing an obligation copies a dozen references, which is what lets every storage call be a probe.

The tree is stored as one branch a term, so a prefix test walks terms, not entries. Saved entries compare by index alone.

## Decisions

- **Two lower bounds.** `owed` includes durability notices, so a false notice fails at the next recovery.
  `acknowledged` is what a leader may have counted; only that may not be truncated without a conflict. One bound would
  reject a harmless rewrite of unacknowledged entries.
- **A recovery raises no promise.** After a process kill, unsynced entries come back. Owing them would turn a later power
  loss into a false alarm. They are owed once acknowledged.
- **Steps of a recovery are not judged one by one.** A library may restore a damaged snapshot and fall back to an older one.
  Only the returned state counts, and it gets both answers.
- **The configuration is checked at the next send,** not at each append: libraries report it once a batch. MicroRaft
  acknowledges a configuration entry before it adopts it, so that one response is exempt.
- **A hole below the snapshot is a violation,** although data and voters are right: the node may later lead and serve
  from it. A library that keeps dead entries behind a gap reports the log's start after the gap.
- **Reads are bounded by replies, not by commits.** The leader's commit index would detect sooner, but a library that
  replies after applying may legally answer from behind it.
- **A state machine that moves back is not rejected.** If it then applies the commands again, no promise is broken; if it
  does not, the next apply or read fails.
- **A commit in the leader's own term is required before a joint change too.** Only single-server changes are known to be
  unsafe without it, so this is stricter than necessary. The three bundled libraries all wait for it.
  Release 0.4.0 [dropped that requirement](bugs/joint-change-before-own-term-commit.md).

## The bounded search found a hole

`ModelSearch` proposes legal and illegal steps and lets the validator choose, with the two rules that state the promises
switched off. Four nodes to depth 9 (378,602 states) showed nothing, and we took the guards for complete. Depth 10, and a
third term at depth 8, gave a counterexample: B starts an install, wins an election with a log that extends past the
snapshot, then finishes the install and drops that suffix. It had acknowledged none of it, so no guard objected, but its
voters had relied on it. A leader may now not replace its log (`log-mismatch`, `leader-log-replaced`).

Without one guard, the shortest counterexamples have 1 to 4 steps. Without `unsafe-membership-change`, for example, A goes
from A,B,C to A,B,D in one entry and commits with D, and C elects B.

The search is small: an election is one atomic step, and there is one crash, one snapshot and one voter change.
