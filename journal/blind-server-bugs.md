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
