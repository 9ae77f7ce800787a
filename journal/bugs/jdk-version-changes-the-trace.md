# A finding had another trace on another JDK if a message held a float or `java.version`

- State: open
- Found by: an independent model tester
- Test: `JdkLeakTest.javaVersionIsThatOfTheRunningJdkBecauseOfOpenBug`

## Symptom

A server whose requests hold a `float` as text, or the property `java.version`, had different digests on JDK 17 and 25.

## Cause

Java 19 changed the digits of some numbers, and a node reads the running JVM's version.

## Fix

Only in part. `user.name` and `os.version` are constants.

Redirecting a target's conversions of numbers was tried and undone. Those inside the JDK, as by `String.format`, kept their digits, so one value had two texts in a run, and correct code was blamed.

`java.version` has a constant update number, so two updates of one release agree. It still differs between releases: libraries choose their code by it, and a false version would make them call what the JVM lacks or has removed.
