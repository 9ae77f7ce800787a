# A `static final` host name was `localhost` on every node

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.staticHostNameIsThatOfTheNode`, `SocketInterceptionTest.hostNameInASharedInitializerIsAnEscape`

## Symptom

A correct server that finds itself among the voters by that name got `cannot-restart`.

## Cause

A static initializer counted as constant unless it made one of a list of calls, which lacked `InetAddress`. A shared initializer got the loopback address.

## Fix

An initializer is constant only if all its calls are known to compute. With simulated sockets, the local host in an initializer that is still shared, as that of an enum or a dependency, is an escape.
