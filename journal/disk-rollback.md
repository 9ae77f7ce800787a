# Disk rollback

The trusted start that this entry describes was replaced; see [restore.md](restore.md).

## Problem

The [storage stamps](lost-disks.md) reveal a rollback only to a peer that heard from the lost part of
the node's life, and the simulator injected only such rollbacks. Three sequences on five real
processes lost acknowledged writes or granted one lock twice; they are now `DiskRollbackIT`. In each,
the restored node formed a majority with voters that had never seen what it lost. Nothing within such
a majority differs from a harmless restart, so no detection can work: the quorum has to change.

## Options

Only the chosen option was built. `RollbackSearchTest` searched the variants of the second and third rows.

| Option | Outcome |
|---|---|
| Every restarted node abstains until a leader confirms it | A restart of all never recovers |
| A quorum that depends on a restarted node needs one more member; a round of heartbeats confirms it | Unsafe with five voters: the node votes for C, rolls back, is confirmed by the older leader A, and its vote still elects C |
| The same, without binding votes to incarnations | A rolled-back leader wins its term again, from repeated grants or from delayed ones |
| Crash vectors in every reply | One id for each member in each message, and they are volatile or need their own writes |
| **The larger quorum, a committed no-op as confirmation, and votes bound to the candidate's incarnation** | Chosen. The no-op does the crash vector's job durably, and the catch-up of lost disks already used it |

The storage id was already drawn at each start and echoed in each message, so it is the incarnation
id. The stamp's order also keeps late messages of an ended incarnation from displacing the live one:
if one does, the echo proves the rollback and the node takes a higher stamp.

## Mixed versions

Version 0.1.0 closes a connection on a message that it cannot decode.

| Option | Outcome |
|---|---|
| Negotiate a second format for each peer | Until the negotiation ends, an unconfirmed node's response travels in the old format and reads as confirmed. A peer that is downgraded again decodes nothing |
| Mark new nodes by a pattern in the random storage id | An old node can draw the pattern, and the status still needs a field |
| **Put the minor version and the status in the `catchingUp` byte of the echoed stamp** | Chosen. The old decoder accepts any value there and never uses it. Each message describes itself |

An old leader confirms only lost nodes. Its upgraded followers would stay unconfirmed, and stopping
that leader, the last step of an upgrade, would be an outage. They therefore count as confirmed.
That was unsafe beside a removed node of 0.1.0, so [its protocol is now refused](only-voter.md).

## What the first design missed

- Two voters: if only the intact node may campaign and the lost one has the newer log, each blocks the
  other. A lost voter of two may also campaign. That left a deadlock in 1 of 362,000 soak runs: only the
  lost voter held the entry that ended the set of two, so it saw no reason to campaign, yet refused
  the older logs of those who needed it. It now campaigns after such a refusal.
- The outbox filled in the echo when it sent a held message, so a vote could name a later incarnation
  than the request that it answered. It now takes the echo and the status when the message is created.
- A new voter that is promoted while unconfirmed enlarges the quorum just as the set changes. Promotion waits.
- The reset after a restart first ended a running snapshot transfer too. That hid two mutants of the
  transfer's own restart handling: `chunk-request-for-lower-offset-ignored` passed 20,000 runs, and the
  scenario of `snapshot-chunk-gap-accepted` passed. The transfer now goes on, as before.
- The scenario of `catch-up-forgotten-at-restart` passed, because the forgetful node and its candidate
  no longer win a pre-vote. It now runs without pre-vote.

## Cost

A restart adds one no-op and one heartbeat. The first start needs the larger quorum too, because a
freshly formatted directory is the oldest possible copy. One test that started two of three voters
waited for ever; such a start now needs `StartMode.TRUSTED`.

## Evidence

Each of the six patches in `mutants/guards/` fails its test in `RollbackTest`. To reach the two guards
on votes, the test restarts the restored node five times, until its stamp overtakes the lost one;
with fewer faults the stamps already stop the sequence.

Against version 0.1.0, all six cases of `DiskRollbackIT` fail: the acknowledged key reads as absent, or
the lock is granted a second time. The first version of the restart sequence missed that loss in one of
two runs. It let the restored node be any follower, and a voter saves a candidate's stamp with its vote,
which is the likely cause. The test now restores a node that did not win the election.
