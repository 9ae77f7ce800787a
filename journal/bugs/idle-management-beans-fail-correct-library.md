# The stub management beans failed a correct library

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

A library that read an attribute from the platform `MBeanServer`, or parsed `getSpecVersion()`, threw an exception and got a
violation.

## Cause

The stubs answered by return type: null for an attribute, and `1@node` for every string.

## Fix

The runtime bean returns the JVM's names and versions, and an uptime from the simulated clock. The server throws
`InstanceNotFoundException`, and `newPlatformMXBeanProxy` works. A library that does not handle that exception still fails,
even for a bean that it registered.
