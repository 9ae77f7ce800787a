# A recovery's path omits the branches of workloads

- State: fixed
- Found by: an independent model tester of the sweep, by reading
- Test: `RecoveryPathTest`

## Symptom

Two second crashes shared a run if their recoveries differed only in such a branch, and left equal files and states.
A variant of `examples/durable-workload` marked the repair of an interrupted flush in a stage byte, and stayed read-only after a second crash in that repair.
Its sweep passed with seeds 1, 2 and 3.

## Cause

Only the library's classes got probes, and none of their methods above 4,000 instructions.

## Fix

In the instrumented copy, the adapter, the workloads and long methods report their branches as [switches do](recovery-path-omits-switches.md).
They have no coverage sites, so suspects are still library code. The sweep catches the variant with all three seeds.

| Sweep | Runs before | Runs after |
|---|---|---|
| Deciding case, `raft` | 5,057 | 5,057 |
| Deciding case, `microraft` | 3,606 | 3,606 |
| Two process kills of a follower, `ratis` | 638 | 654 |
| The same, `kafka`, `sofajraft` and `jgroups-raft` | 790, 390, 119 | 790, 390, 119 |

These counts are from a first version that also had probes in dependencies. The last four sweeps each had one digest with one thread and with several, but [`raft-server` did not](dependency-counter-varies-a-sweep.md).

[Some code](recovery-path-omits-code-without-probes.md) still has no probes: the JDK, dependencies, unmodified classes, static initializers, and a method in which they exceed the JVM's limit.
