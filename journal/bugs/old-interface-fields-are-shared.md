# Nodes share the static fields of an interface compiled before Java 8

- State: fixed
- Found by: a prototype of simulated TCP
- Test: `OldInterfaceTest`

## Symptom

Netty 4.1 is Java 6 bytecode. All nodes used one `ByteBufAllocator.DEFAULT`, and their writes failed silently.

## Cause

Each incarnation runs a class's initializer again, as a static method. An interface can have one only since Java 8, so older ones were skipped without an escape.

## Fix

`InterfaceUpgrade` raises such an interface to Java 8. The prototype changed only the version number, which leaves out Java 5 and earlier,
and fails verification for a Java 6 class without stack map frames. So the frames are computed.
