# The JDK's XML parser read the real disk

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.reportsEscape`

## Symptom

`DocumentBuilder.parse(path.toString())` failed with `FileNotFoundException`, and a correct server got `cannot-restart`.

## Cause

The JDK opens a system id with its own handlers, which no rewriting reaches.

## Fix

A call that gives the JDK's XML classes a system id without a stream is an escape, unless it names a resource in a local jar.
