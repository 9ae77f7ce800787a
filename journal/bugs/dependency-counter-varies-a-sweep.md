# A dependency's static counter changes a sweep's run count and digest

- State: fixed
- Found by: an independent model tester of [the probes in dependencies](recovery-path-omits-workloads.md)
- Test: `RecoveryPathTest.pathIgnoresAStaticCounterOfADependency`

## Symptom

A workload's recovery called a dependency that samples every 16th call. Three equal sweeps with second crashes passed with 1,164, 1,170 and 1,164 runs, and with three values of `campaign_digest`.
Before those probes, the sweep had 1,134 runs and one digest with one thread and with three.

The bundled `raft-server` varies too. A sweep of two process kills of a follower, with `sample_percent: 15`, passed with 206, 206 and 210 runs and three digests.
An earlier build without these probes had 205 runs and one digest in two executions. The branch that varies there was not identified. The other nine bundled targets each had one digest with one thread and with three.

By reading, two executions of one task on a fleet can then differ, so that the campaign is not a pass.

## Cause

A recovery's path included the branches of dependencies, whose static fields all runs share. A repeated recovery hides a cache that fills on first use, but not a counter.

## Fix

Dependencies have no probes again; adapters, workloads and long methods keep theirs. That [reopens a gap](recovery-path-omits-code-without-probes.md) in which no sweep has been seen to pass a bug,
whereas a bundled target varied, and a fleet needs equal results from equal tasks.
