# A dependency's static initializer sees only the network interface `lo`

- State: open
- Found by: an independent model tester
- Test: `SocketInterceptionTest.sharedInitializerSeesOnlyLoopbackInterfaceBecauseOfOpenBug`

## Symptom

With simulated sockets, a dependency searches the network interfaces for a non-loopback address in a static initializer, and finds none. A correct server that requires the address gets `cannot-restart`, a false alarm.

## Cause

All nodes share that initializer, so it runs outside any node. `InterfaceCalls.networkInterfaces` then has no address for `eth0`, omits it, and reports no escape. The test uses an enum, whose initializer is shared too.

## Fix

None yet. `InetAddress.getLocalHost` is an escape in such an initializer. The same rule for interfaces could break targets that use Netty, which lists them when it starts.
