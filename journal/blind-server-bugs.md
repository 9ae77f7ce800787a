# A blind score for the claim level `CLIENTS`

## Method

A model that had read `docs/servers.md` and the server's source, but no checker code, planted ten bugs in `mutants/server-reports/`.
Six restate public reports. Each was scored once, before any change to the checker:

    ./crashpoint check --target raft-server --library "$jar" --fail-fast --seed 840117 --threads 1

A campaign ended at its first violation, or at 200 CPU seconds, on JDK 25 and a busy machine. The goal was 8 of 10.

## The blind score: 6 of 10

| Mutant | Runs | Finding |
|---|---|---|
| `half-open-connection-blocks-peer` | 1 | `no-progress` |
| `step-down-reported-as-retryable` | 2 | `not-linearizable` |
| `connect-timeout-never-retried` | 4 | `no-progress` |
| `forwarder-resends-after-closed-connection` | 8 | `not-linearizable` |
| `read-joins-read-in-flight` | 16 | `not-linearizable` |
| `new-leader-reads-before-own-commit` | 41 | `not-linearizable` |
| `forwarder-keeps-deposed-leader` | Missed | |
| `install-keeps-deleted-keys` | Missed | |
| `segment-not-synced-before-roll` | Missed | |
| `abandoned-connection-returns-to-pool` | Missed | |

Each detection cost 85 to 130 CPU seconds, with compilation and shrinking. `read-joins-read-in-flight` got the sub-case
`write-missing-after-power-loss`, although it has nothing to do with a sync: a power loss merely lay in between.

## The misses

These campaigns had seed 550231, and are not blind.

| Mutant | Cause of the miss | Change | Runs after it |
|---|---|---|---|
| `forwarder-keeps-deposed-leader` | The final reads moved on from a node that refused | [Reads through each voter](bugs/final-reads-reach-one-node.md) | 6 |
| `install-keeps-deleted-keys` | The next write hid each delete | [Deletes of keys that are written once](bugs/lost-delete-hidden-by-next-write.md) | 7 |
| `segment-not-synced-before-roll` | No run filled the server's fixed segments of 8 MiB | The server has the setting `segment_bytes`, and its adapter varies it | 1 |
| `abandoned-connection-returns-to-pool` | See below | None | Still missed |

The three changes were measured together. That a follower must serve is a declared promise, `EVERY_VOTER_SERVES`, and not inferred from
its earlier replies: a server without forwarding also serves through a node while that leads.

With them, the unpatched server passed 107 and 958 runs (seeds 77001 and 77002). The longer campaign took 1.5 CPU seconds a run;
earlier ones took 1.2 and 1.6.

## The remaining miss

`abandoned-connection-returns-to-pool` turned out to be the same patch as `mutants/server/cancelled-connection-reused`, which
[seed 1 had found in 8 runs](client-histories.md#schedules). So that was a lucky seed.

The late response must arrive after the node has sent its next request. Simulated TCP retransmits at least every half election timeout, so
after a heal the old exchange probably ends before the node knows a leader again. Linux backs off to 120 s.

| Longest retransmission interval | Default campaign | A script of 10 runs that isolates a follower for 16 s |
|---|---|---|
| Half an election timeout | Not in 200 CPU seconds, with either seed | Passed |
| 8 election timeouts | `value-never-written` in run 45 | Passed |

That is one detection. The interval is unchanged, because it affects every wait of every target with sockets, and it was not
tried for false alarms. It is now [drawn for each run](server-faults.md#backoff).

The server now [discards connections](bugs/forwarder-reuses-half-open-connections.md) that are older than the peer connection, which
would mask this bug after a long isolation. So both patches also remove that check. The blind score used the patch without that hunk, on the server before the check.
