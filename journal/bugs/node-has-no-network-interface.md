# A node had an address but no network interface

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.hostKeepsItsNameAndInterfaceAtANewAddress`, `NameLookupTest.hostHasOnlyTheSimulatedLoopbackInterface`

## Symptom

A server that tests whether its address is local got `cannot-restart`.

## Cause

Every query answered null or nothing, because `NetworkInterface` is final and has no public constructor.

## Fix

Each node has `lo`, and with simulated sockets `eth0`. Their fields are set through `Unsafe`, and the methods that ask the kernel are replaced. An escape was no option, since Netty makes these calls when it starts.
Instances without state were tried first. The JDK's collections found them equal, or failed to hash them.
