# JUnit treated a workload as a dependency

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter`

## Symptom

A test passed although an `assert` of its workload fails, and `crashpoint check` reported the same source.

## Cause

Only the class path entry of the adapter's class became an adapter jar. A dependency's assertions never execute, its loops are not counted, and all nodes share its static fields.

## Fix

The entries of the workloads, of their and the adapter's superclasses, and of each declared target that the adapter refers to are adapter jars too.
