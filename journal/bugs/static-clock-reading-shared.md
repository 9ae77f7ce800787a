# A clock reading in a static final field counted as a constant

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.staticInitializerReadsClockOfItsNode`, `HostIndependenceTest.eachIncarnationDrawsItsOwnStaticUuid`

## Symptom

`System.nanoTime() - START_NANOS` was negative, and a correct library got `no-progress`. A static `UUID` string was equal on
all nodes.

## Cause

Nearly every call of the JDK counted as independent of the node, so the class was shared and its initializer read the clock
as 0.

## Fix

A class is isolated if its initializer uses a clock, a random source, a file or another class's field, also through a method
reference. Such initializers run in each incarnation.
