# A finding had another trace on another JDK if a message held a float or `java.version`

- State: open
- Found by: an independent model tester
- Test: `JdkLeakTest.javaVersionIsThatOfTheRunningJdkBecauseOfOpenBug`, `JdkLeakTest.numbersHaveTheDigitsOfJava19`

## Symptom

A server whose requests hold a `float` as text, or the property `java.version`, had different digests on JDK 17 and 25.

## Cause

Java 19 changed the digits of some numbers, and a node reads the running JVM's version.

## Fix

A target's conversions give the digits of Java 19 on every JDK; 185,000 random and extreme values agreed on JDK 17 and 25. `user.name` and `os.version` are constants.

`java.version` has no update number, so two updates of one release agree. It still differs between releases: libraries choose their code by it, and a false version would make them call what the JVM lacks or has removed.
