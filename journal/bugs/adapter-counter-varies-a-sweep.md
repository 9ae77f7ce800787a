# An adapter's static counter changes a sweep's run count and digest

- State: open
- Found by: an independent model tester, in [the last audit](../audit-of-0.6.0.md)
- Test: `RecoveryPathTest.pathDependsOnAStaticCounterOfAnAdapterBecauseOfOpenBug`

## Symptom

A workload's recovery branched on a static counter. Three equal sweeps of MicroRaft with second crashes passed with 1,772, 1,770 and 1,764 runs, and differing digests.
Before [the probes in workloads](recovery-path-omits-workloads.md), that sweep had 1,761 runs and one digest. No bundled target is known to vary.

By reading, two executions of one task on a fleet can then differ, so that the campaign is not a pass.

## Cause

A recovery's path includes the branches of adapters and workloads. All runs share their static fields with `threads=none`, and always those of enums and `sharedClasses`.

## Fix

None was tried. Removing the probes, [as from dependencies](dependency-counter-varies-a-sweep.md), would bring back a false pass that a sweep has shown.
