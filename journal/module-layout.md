# The modules are grouped

## Problem

The root had 29 directories, and nothing showed which were the checker, the fleet and the Raft library.

## Choice

`checker/` and `fleet/` hold the modules that only contributors name. `raft`, `raft-server`, `junit`, `targets` and `deploy` stay, because the
manual's commands name them, as in `mvn -pl junit`. `cli` stays too, since it uses both groups. No Maven coordinate changed.

| Path in 0.4.0 | Now |
|---|---|
| `trace`, `model`, `disk`, `target-api`, `scenario`, `sandbox`, `simulator`, `triage`, `explorer`, `report`, `campaign`, `desugar` | `checker/` and the same name |
| `task`, `ledger`, `launcher` | `fleet/` and the same name |
| `fleet` | `fleet/services` |

`Setting` had 499 of 500 permitted lines, so its constants moved to four classes by subject. Each setting is now drawn from a stream of its own name.
With one shared stream, a new setting changed the value of every later one. That change alone failed two tests, which had depended on a lucky seed.

## The names of the mutant sets

The sets were named by when or how they were written, so `reported-3`, `unseen` and `kinds` told a reader nothing about their use.
Earlier entries of this journal use the old names.

| Old | New |
|---|---|
| `reported`, `reported-2` to `reported-5` | `public-reports/raft-1` to `raft-5` |
| `restore-reports`, `server-reports` | `public-reports/restore`, `public-reports/server` |
| `unseen` | `invented-bugs` |
| `narrow` | `search-tuning` |
| `kinds`, `server` | `check-examples`, `check-examples/server` |
| `guards` | `removed-guards` |
| `benchmarks/detection --set held-out`, `reported-N`, `kinds` | `public-reports-1`, `public-reports-N`, `check-examples` |

The five sets of reports were not merged, because each has its own blind score. The patches at the top and `scenarios/` did not move,
because commands in the manual and `require.canary` name them.
