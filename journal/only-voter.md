# One old disk and a voter set of one

Groups of one and two no longer change size; see [restore.md](restore.md#group-sizes).

## Problem

[Disk rollback](disk-rollback.md) rests on a larger quorum, which shares two voters with every majority. Two sequences on
real processes still acknowledged writes in two groups:

1. The voters go from A,B to A to A,C,D. A returns on a copy from the time of A,B, beside the removed B. B refuses A's older
   log, campaigns in its own configuration, whose only voter is A, and wins with A's vote. A set of one has no larger quorum.
2. A replaced node of 0.1.0 starts beside a voter on an old copy. It knows no larger quorum, and its followers counted as confirmed.

The checker missed the first for two reasons. Generated changes never went below three voters, or below the initial count.
And the simulator skipped every disk loss in a scenario that had one voter at any time. Removed nodes already kept running.

## Options

Only the last option was built. The others failed on paper.

| Option | Outcome |
|---|---|
| A removed node never campaigns | B may have missed the final entry. In the joint configuration it is still a voter, and wins |
| An unconfirmed only voter counts only for itself | Deadlock without any rollback: leader B appends the joint entry, and A restarts before it has it. The two disks then equal those after the rollback, so no voting rule tells the cases apart |
| The old voters must also commit the final entry | A group of one would wait for nodes that the operator has shut down |
| Repeat the joint entry, so that B's log proves that A held it, and say so in the vote request | A stale leader or a delayed message gives A the joint entry again, and A then votes |
| Refuse changes to one voter | Breaks a documented operation |
| **Only A leads a configuration whose voter set is A, and it sends only durable entries** | Chosen. A's log is then never behind without a rollback, so nobody else needs to campaign |

A leader that is asked to make another node the only voter therefore hands over. Failing the request with `NOT_LEADER` would
have been shorter, but `changeVoters` used to complete there, so the leader forwards it. The request was first a new message
type, on which 0.2.0 closes the connection; it is now a flag on a stamp notice. It counts once in a term, and not after
another change: a duplicate would otherwise shrink a group that had grown again.

For the second sequence, no rule on our side can correct a peer that counts votes wrongly, so its messages are refused.

## The argument

X is the one node whose disk is old or empty. Every other disk is intact, whether its node is a member, removed, running or
restarted. X counts in a bare majority only after an entry from after its start has committed, which needs a quorum by the rules
below. So it is enough to show that no outdated log gains a quorum while X is unconfirmed or lost.

A log is outdated if it lacks a committed entry. Take the first such entry. It was committed in the log's own configuration or
in an adjacent one, so a majority of one of the log's voter sets holds it. A deposed leader is the same case, with a higher term
for the entry. The cases are by the newest configuration of the outdated log:

| Configuration | Why it has no quorum |
|---|---|
| Every set has three or more voters | The larger quorum shares two voters with that majority. One is intact and refuses |
| A set of two | Both held the entry, and both are needed. One is intact. So a lost X may vote here |
| A set of one that is not X | That voter is intact |
| Joint, from X to a larger set | X stored this entry before any peer, and never decides alone after it. Every later commit has a majority of the larger set, which the rows above cover. A change from X to one other node passes through the set of both |
| X alone, or joint towards X; the log is a peer's | The peer does not campaign. It is no deposed leader either, since only X led this configuration |
| The same; the log is X's, and got that configuration after the rollback | Catch-up replays history, and a partition can stop it exactly there. X stored that entry first, so receiving it, in a batch or a snapshot, proves the rollback. X becomes lost, durably and before it stores the entry |
| The same; the copy itself has that configuration | An empty or announced disk is lost. An unannounced one is outside the guarantee |

The last two rows were found by this enumeration, not by a run. `StartMode.RESTORED` used to exempt a node whose copy named no
other voter; now such a node waits for a leader or for `StartMode.TRUSTED`.

The remaining exception cannot be removed. A single voter must serve after a restart with no peer in reach, and the old copy is
byte for byte the disk of such a restart. Any protocol has a last state before X may go on alone, and a copy of it is as ambiguous.

Two limits remain. A removed node of 0.2.0 still campaigns; its entries make X lost, so it commits nothing, but the upgrade steps
say to stop it. And a change to one voter that a leader of 0.2.0 left unfinished can be the deadlock in the table of options.

## Generated runs

One part shrinks the group to any size that the target supports and grows it again, mostly with other nodes, with elections and
crashes in between. It is one in ten voter changes. Another takes a copy, changes the voters that way, and restores the node among
its former peers. The simulator now skips a loss only if that node is the only voter, or was at the copy.

A wrong first version asked whether any step of the scenario names one voter. A branch replaces the later steps, so the common
prefix ran differently, and 1 of 4,000 runs missed its addressed fault. The test now reads only the steps that have started.

## Evidence

`RemovedVoterIT` (both cases) and `FirstReleasePeerCheck` get a second lock from release 0.2.0, and pass now.
[The results](../benchmarks/RESULTS.md#false-alarms) have the campaigns. In 4,000 runs with `--upgrade-from` 0.2.0 (seed 22),
the only finding is the first sequence, among nodes that all still ran 0.2.0.

The new runs also found a sibling in 0.2.0 that the argument had not looked for: B loses its disk, the leader makes B the only
voter before B is confirmed, and nothing ever commits again. The handover cures it, since a successor must be confirmed.

10,000 runs with 1 to 5 initial voters, 3 to 10 voter changes and a disk loss in most (seed 2101) pass with the fix.
