# A missing `openPackages` is reported as the library's stall

- State: fixed
- Found by: a model's trial as a new user
- Test: `NodeThreadsTest.stallAfterACaughtDeniedAccessIsAnErrorThatNamesOpenPackages`, `FailureClassifierTest.linkToAClosedPackageIsAnErrorThatNamesItsRemedy`

## Symptom

A library that is compiled against `sun.nio.ch` caught the `IllegalAccessError`, and dropped the message. The result was `no-progress`.
Uncaught, the error said that the target's jars are incomplete.

## Cause

Only an uncaught `InaccessibleObjectException` was recognized.

## Fix

All three exceptions of the module system name the key. A caught one is no error by itself, since the library may have a fallback. But a run
that does not pass after one is an error. Static initializers are exempt: Netty and others test there what the JVM permits.
