# The platform `MBeanServer` found no bean

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

A library that read `MaxFileDescriptorCount`, or a bean that it had registered, got `InstanceNotFoundException`. With `threads=none`,
0.3.0 passed such a library.

## Cause

A stub had replaced the JVM's server, which keeps every node alive and reveals the host.

## Fix

Each incarnation gets a real server of its own. It gains the platform's beans at its first query. The operating system bean returns
constants, also through `ManagementFactory`.
