# A failed `assert` passes, even with `-ea`

- State: fixed
- Found by: a model that used the release as a product team would
- Test: `AssertionIT`, `ConfigReaderTest.onlyEarlierFindingRunsWithoutAssertions`

## Symptom

A workload with `assert balance >= 0`, which its first transfer breaks, passed 100 runs.

## Cause

The target's loader ignored the JVM's assertion flags, so that every JVM runs the same code.

## Fix

The setting `jvm.assertions` decides for each run, and a failed statement stops its node. See [assertions](../assertions.md).
