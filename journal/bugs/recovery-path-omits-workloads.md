# A recovery's path omits the branches of workloads and dependencies

- State: open
- Found by: an independent model tester of the sweep, by reading
- Test: `RecoveryPathTest.pathOmitsAnAdapterJarBecauseOfOpenBug`

## Symptom

Two second crashes share a run if their recoveries differ only in such a branch, and leave equal files and states. A bug that only one of them leaves in the node's memory can pass the sweep.
No such sweep was run.

## Cause

Only the library's classes get probes, and none of their methods above 4,000 instructions.

## Fix

Not attempted. A workload's classes could report their branches as [switches do](recovery-path-omits-switches.md). That adds runs to each sweep with a workload, which must be measured first.
