# Further planted bugs pass the default campaign

- State: fixed
- Found by: [experiments with mutants](../missing-kinds.md#a-third-set)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`; `GeneratedFaultsTest`, for the long stall

## Symptom

Six planted bugs passed a default campaign of 110 seconds. Five are now found, and one is harmless.

Campaigns also [missed](../race-parts.md) `removed-guards/catch-up-makes-old-disk-only-voter`, which fails a test of
the library. 175 of 781 [mechanical mutants](../mutation-testing.md) survived release 0.1.0. Neither was repeated on release 0.4.0.

## Cause

Each has its own, below. Only the first had a patch, so the others were written again and may differ from the originals.

## Fix

**A snapshot request is acknowledged early: found**, by [a rule of its own](early-snapshot-acknowledgement-still-passes.md). An earlier fix reported the
success as `log_durable`, which found it after 20, 1 and 7 runs, but only where entries were lost too.

**A failed listing is taken as empty: found.** The guess that it is harmless was wrong. With `StorageFiles.listFiles` returning an empty list
after an exception, the unchanged campaign gave `cannot-restart` after 6,277 runs, with one seed.

**Damage to the last batch of an older segment is accepted: harmless.** Without that check in `HistoryRecovery`, the next segment's base index
does not match, and recovery stops with another message. 8,782 runs passed.

**A stop leaves files open: found.** The patch is `check-examples/stop-leaves-files-open`, and fails `DirectoryLockTest`. An attempt reported each descriptor
that is open after a clean stop as `resource-leak`. It found the mutant, but also rejected MicroRaft, jgroups-raft and SOFAJRaft at a plain stop.
The process exits then, so `stopNode` does not promise closed files. The check now waits for `STOP_CLOSES_FILES`.

**A request makes a voter a learner: found.** It fails `ClusterTest.learnerReceivesCommandsAndCountsInNoQuorum`. In an attempt,
`change_learners` also called `addLearner` for a voter. A script still passed: a demotion through a joint configuration is safe, and `addLearner`
need not refuse it. A campaign stalled in 8 of 1,000 runs, against none on the good library; those stalls were not investigated.
The step now makes that request only for a target that declares `KEEPS_MEMBERS`, and `unrequested-removal` judges it.
The patch is `check-examples/learner-request-demotes-voter`.

**A defect with over 1,024 held messages: found.** The patch is `check-examples/held-message-overflow-sent`. The rules suffice: this script gives
`acknowledged-before-durable`, and passes on the good library.

```yaml
scenario_seed: 1
clock: {heartbeat_interval: 1ms}
steps: [{elect: A}, {write: 3}, {wait: 1s}, {stall_disk: {nodes: C, duration: 20s}}, {elect: B}, {wait: 10s}]
```

The default campaign passed 7,843 runs. At its heartbeat interval, 1,024 responses to heartbeats need one write of the term to stall for 51 seconds.
Generated runs now stall a disk for up to 1,536 heartbeat intervals. [Declared promises](../declared-promises.md) has the detection times.
