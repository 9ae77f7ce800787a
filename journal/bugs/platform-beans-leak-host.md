# Platform beans returned values of the host

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

`getPlatformMXBean` gave the real process id, so two replays had different digests.

## Cause

`ManagementCalls` replaced neither that method nor `getOperatingSystemMXBean`.

## Fix

Both, and `getPlatformMXBeans`, return the simulated runtime and operating system beans.
