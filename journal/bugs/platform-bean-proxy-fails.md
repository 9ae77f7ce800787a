# `newPlatformMXBeanProxy` threw for the memory, HotSpot and logging beans

- State: fixed
- Found by: an independent model tester
- Test: `BeanServerTest.createsProxyOfPlatformBean`

## Symptom

A correct workload that opened such a proxy got `cannot-restart`.

## Cause

[The server of an incarnation](platform-bean-server-is-empty.md) had an incomplete list of beans. The class name of its memory bean was
that of a dynamic proxy, which `isInstanceOf` could not load.

## Fix

The server registers the beans of every platform management interface, except garbage collectors, which the sandbox hides. The memory
bean reports its interface as its class.
