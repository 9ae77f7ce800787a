# The simulated `OutputStreamWriter` repeated a failed write

- State: fixed
- Found by: the tests on JDK 25, and `ShippedFindingsIT`
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`, `WriteCallsTest.makesExpectedWrites`

## Symptom

On JDK 25, a threaded target's writer made writes of 512 bytes. Once it had the simulated writer, Ratis's finding R9 passed.

## Cause

The subclass that enters the simulated monitor extended the JDK's writer. The simulated one kept its bytes after a failed
write and wrote them at `close`, while the JDK drops them.

## Fix

Threaded targets extend the simulated writer, which drops those bytes too.
