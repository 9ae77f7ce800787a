# A deserialization filter rejected simulated collections

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`

## Symptom

A library that allows only `java.util.*` could not read its own `HashMap`, and got `cannot-restart`.

## Cause

The filter saw `simulated.java.util.HashMap`.

## Fix

A stream's filter gets the JDK's class. A serialization error that names a simulated class is an escape.
