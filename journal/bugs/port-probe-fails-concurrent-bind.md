# Tests with real processes collide on ports

- State: fixed
- Found by: CI
- Test: `FreePortsTest.neverProbesPortThatAnotherLauncherReserved`

## Symptom

A node of `ClusterFaultIT` once failed with `Address already in use`.

## Cause

`FreePorts` bound a TCP port to probe it before it took the port's lock, so it could hold another launcher's port just as that node started.
A resumed `cluster up` took no locks. That the observed failure had one of these causes is not proved.

## Fix

The lock comes first, and a resumed cluster locks its ports.
