# A workload's `interception.properties` replaced the adapter's, or was ignored

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.addsThePolicyOfAWorkloadToThatOfTheAdapter`

## Symptom

With a jar whose name sorts before the adapter's, a threaded library escaped the simulation. With a later name, the workload's file had no effect.

## Cause

Only the first file among the jars was read.

## Fix

The files of the workloads' jars are added to the adapter's, and different modes are refused. An adapter that varies another still replaces that one's file.
