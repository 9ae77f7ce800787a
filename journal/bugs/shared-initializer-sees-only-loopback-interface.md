# A dependency's static initializer sees only the network interface `lo`

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.interfaceListInASharedInitializerIsAnEscape`

## Symptom

With simulated sockets, a dependency searches the network interfaces for a non-loopback address in a static initializer, and finds none. A correct server that requires the address gets `cannot-restart`, a false alarm.

## Cause

All nodes share that initializer, so it runs outside any node. `InterfaceCalls.networkInterfaces` then has no address for `eth0`, omits it, and reports no escape. The test uses an enum, whose initializer is shared too.

## Fix

One initializer cannot give each node its own address. So with simulated sockets, a list of the interfaces there is an escape, like `InetAddress.getLocalHost`, and so is a lookup that does not find `lo`.
The message says to list the class in `isolatedClasses`, where it sees `eth0`. Netty's `NetUtil` only searches for the loopback interface, and is exempt.

A constant address for `eth0` was rejected by argument: nodes that derive their ids from it would collide, and be blamed.
