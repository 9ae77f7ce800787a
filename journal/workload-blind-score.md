# A blind score for workloads

An independent model tester wrote 18 bugs from public reports and seven correct designs, from the manual, the public API and the examples alone.
They are in `benchmarks/workload-bugs/`, where `variants.tsv` credits each report. The tester read excerpts of the reports, and restated each cause
in a small state with eight keys. That is easier than the original, and the choice of reports is no random sample.

## The blind score

`benchmarks/workload-bugs/run DIRECTORY` on `raft` at 9e7c42e4, with seed 1, once, on shared cores. CPU seconds include the JVM's start and the shrinking.

| Part | Found | CPU seconds |
|---|---|---|
| RocksDB | 5 of 6 | 7 to 9 |
| Durable states | 6 of 6 | 6 to 12 |
| Services | 6 of 6 | 6, 7, 7, 16, 18, 86 |

The miss is `rocks-absolute-consistency`: every run was an `error`, because the emulation refused that recovery mode.
The three slowest bugs change only the results of queries.

| Correct design | Result |
|---|---|
| `rocks-wal`, `rocks-ingest` | No finding in 1,044 and 1,085 runs |
| `durable-journal`, `durable-segments` | No finding in 1,882 and 1,858 runs |
| `service-stores` | **A false alarm in the second run** |
| `service-sessions`, `service-at-least-once` | No finding in 3,222 and 3,373 runs |

## After the fixes
These bugs are no longer blind. One campaign each, with seed 2; the blind ones had seed 1.

| Bug | Before | After |
|---|---|---|
| `rocks-absolute-consistency` | `error` | 1 run, 7 CPU seconds |
| `service-cache-after-restore` | 818 runs, 86 | 9 runs, 9 |
| `service-cache-after-move` | 105 runs, 18 | 3 runs, 14 |
| `service-index-after-restore` | 78 runs, 16 | 7 runs, 8 |

`service-stores` passed 5,000 runs. Before the bound on clients, `service-sessions` passed 5,000, and with seed 2 `rocks-wal` passed 4,199 and `rocks-ingest` 4,373.
On Ratis, `durable-segments`, which has `flushPrefix`, broke no workload rule in 176 runs. 91 of them ended at other findings.
One of those, `node-failed` in `StateMachineUpdater.stop`, was not traced; [the audit](audit-of-the-checker.md) traced three others with that signature.
