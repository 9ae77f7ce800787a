# A node had an address but no network interface

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.hostKeepsItsNameAndInterfaceAtANewAddress`, `NameLookupTest.hostHasOnlyTheSimulatedLoopbackInterface`

## Symptom

A server that tests whether its address is local got `cannot-restart`.

## Cause

Every query answered null or nothing, because `NetworkInterface` is final and has no public constructor.

## Fix

Each node has `lo`, and with simulated sockets `eth0`. Their instances are allocated without state, and each method is replaced. An escape was no option, since Netty makes these calls when it starts.
Inside the JDK, as in `List.contains`, the two instances are equal.
