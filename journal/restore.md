# A restore creates a new cluster

## The problem

Release 0.4.0 restored a group by starting its nodes with `StartMode.TRUSTED`. The running nodes then elected one of the backups,
so timing decided which writes survived. That design caused 20 fixed bugs and 8 open ones. Each fix added a rule: terms from the wall
clock, announcements of logs, stamps that were dropped at a fork. No generated run used a trusted start. A library that threw at
every such start passed 3,479 runs, so testers found these bugs one by one.

There was also a silent divergence. All three disks rolled back, the group committed a write, and one node returned on its abandoned
disk. The states stayed `ac`, `ac` and `ab`, all confirmed, because the two histories had used the same term.

etcd, Consul, dragonboat, TiKV and CockroachDB all choose the history before any node runs on it.

## The design

| Part | Why |
|---|---|
| A backup is a file, from a running leader or from stopped directories | No election chooses among backups, so a late, slow or deposed one cannot lose |
| A restore formats every voter with that file and a new cluster id | Earlier restores, their stamps and their clocks belong to another cluster |
| The library keeps the id in `hard-state` and in every message | The server's id was a hash of `peer-key`, so a key change deleted it, and embedded groups had none |
| An unconfirmed candidate adds up to 2^20 to its term | Two histories then conflict visibly |
| A detected copy is marked as lost in its hard state, before the start | No start has a mode that a failed write or a kill can forget |

## Options

| Option | Outcome |
|---|---|
| Delete the server's copy detection too | Rejected. If every holder of a write returns on a file copy, 0.4.0 waits. Without detection the write would be lost |
| Give each voter a disk identity, as KRaft does | Rejected. A copy has the same identity, so it stops no rollback. A replacement could join only through a quorum, so an empty node could no longer stand in for a dead machine |
| Let four of five start after a power loss | Rejected. A write can be on only three disks, so a start that survives two old disks must hear from five. An empty replacement gave service in 2.7 s, and two in 4.3 s, with 200 of 200 keys. Three gave none |
| Let the first leader draw the id | Rejected without building it. A node with an empty disk would adopt the id of whichever cluster spoke first |
| Require an id from every embedding program | Rejected. The calls of 0.4.0 use the zero id. A restore refuses that id, so it still makes another cluster |
| Apply an exported log to a state machine, and save one snapshot | Rejected. The export would need the application's code. The backup carries the entries instead, and a restore turns configurations into no-ops |
| Capture the state machine for an online backup | Rejected. It would be a second capture beside a snapshot, which `StateMachine` does not promise. The leader commits a no-op, takes a snapshot, and streams that file |
| Accept peers of earlier releases | Deleted. Their messages have no id |
| Write the derived id of a 0.4.0 server into `cluster.json` at the first start | Rejected. A wrong `peer-key` would fix a wrong id, and the file may be read-only. The id is derived at each start until the operator adds it |

A prototype restarted five voters with each of the 243 combinations of intact, old and empty disks, with one schedule each.
In 171, some disk held the last write: 147 kept it, the 24 with over two empty disks waited, and none lost it.

## Wrong guesses

- The random increment was expected to stop one side in every case. In `ConflictingHistoryTest`, the stamps of each history can prove the
  rollback of the other first. Then the nodes are lost and none leads. Either way at most one history serves.
- The first version of that test compacted its logs, and the export did not see the conflict. The term of a compacted entry is unknown.
  A node whose snapshot is behind the leader's is in the same position: it installs the leader's history and does not stop.
  That was taken for a limit, and was a [bug](bugs/compacted-history-replaces-committed-one.md).
- The export first failed on a directory without `snapshot/`. A start creates that directory, and some copy tools omit empty ones.

## Group sizes

A cluster id does not stop an old copy of a former only voter: it has the right id, and its own disk says that it needs nobody.
So a group now has one voter for life, or always at least three. That deleted 264 lines: the transport that held an only voter's
unsynced entries, the forwarding of a change to the future only voter, and the vote of a lost member of a pair.

Two [rules for one voter](only-voter.md) stay, because stored logs can pass through such a configuration. Without them, a rollback
that 0.4.0 survives would lose a write after the upgrade.

The earlier design is `mutants/legal/small-groups.patch`. The adapter declares `SMALL_GROUPS` for it, so the checker's rules for small
groups still have a correct library that passes and a faulty one that fails. The bundled library declares the new `SINGLE_VOTER`.
Dropping only `SMALL_GROUPS` would have ended all generated runs with one voter, which the library still supports. It would also have
disabled the template that removes and re-adds a voter in groups of three. That template now swaps in a spare.

## Measurements

Each was made once, on four cores of a busy machine.

| Check | Result |
|---|---|
| `DiskCombinationCheck`: five real voters, 108 combinations, copy detection defeated | No write that a disk held was lost. Every combination with at most two empty disks served. The others answered no read, and their export had the write if a disk did |
| `RestoreUnderLoadCheck` | Linearizable: 19,755 operations on the first cluster, 6,285 on the restored one, and the backup as a read of 2,645 keys |
| `UpgradeCheck` | 0.1.0 to 0.4.0 upgrade under load and export. So do directories of 0.2.0 to 0.4.0 after a trusted start |
| Default campaign, 5,000 runs after each of the two protocol changes | No finding |
| `benchmarks/rollbacks.yaml`, 5,000 runs; `legal/small-groups`, 3,000 runs | No finding |
| 57 mutants of `reported*` and `kinds` that patch elections, membership or start-up, one seed | All found within 1,727 runs |

The random term could hide bugs that need two candidates in one term. It hid none of these mutants. Whether it slows
their detection was not measured.

The old copies in the 108 combinations are from the nodes' last incarnation. Peers prove a copy from before a restart old, and the node
is then lost. Three such or empty disks of five make the group wait, as in 0.4.0, and it needs an export.
