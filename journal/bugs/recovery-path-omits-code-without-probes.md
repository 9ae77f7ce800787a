# A recovery's path omits the branches of code without probes

- State: open
- Found by: a model review of [the fix for workloads](recovery-path-omits-workloads.md)
- Test: `RecoveryPathTest.pathOmitsCodeWithoutProbesBecauseOfOpenBug`, `pathOmitsADependencyBecauseOfOpenBug`, `pathOmitsAnOversizedMethodBecauseOfOpenBug`

## Symptom

Two second crashes of a sweep share a run if their recoveries leave equal files and states, and differ only in a branch of the JDK, of a dependency, of `unmodifiedClasses`,
of a static initializer, or of a method near 64 KiB. The sweep can then pass a bug that only one of them shows. The tests show the equal paths; no such pass has been seen.

## Cause

That code has no probes. The sandbox does not rewrite the JDK or `unmodifiedClasses`, and probes would take such a method beyond the JVM's limit.

## Fix

Probes in dependencies [made sweeps nondeterministic](dependency-counter-varies-a-sweep.md), and were removed. Nothing was tried for the other code. A later branch on the differing value is in the path, if it is part of the recovery and has a probe.
