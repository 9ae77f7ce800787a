# A finding had another trace on another JDK if a message held `java.version`

- State: open
- Found by: an independent model tester
- Test: `JdkLeakTest.javaVersionIsThatOfTheRunningJdkBecauseOfOpenBug`, `formattedFloatHasTheDigitsOfTheRunningJdkBecauseOfOpenBug`

## Symptom

A server whose requests hold the property `java.version` had different digests on JDK 17 and 25.

## Cause

A node reads the running JVM's version.

## Fix

Only in part. `user.name` and `os.version` are constants, and [the digits of numbers](number-digits-depend-on-the-jdk.md) are the same.

`java.version` has a constant update number, so two updates of one release agree. It still differs between releases: libraries choose their code by it, and a false version would make them call what the JVM lacks or has removed.

The last digits of a format such as `%.20f` or of a `DecimalFormat` also differ: `%.1f` of `2e23` is `199999999999999980000000.0` on JDK 17, and `200000000000000000000000.0` on 25.
The JDK computes them in classes that the sandbox does not rewrite. No fix was tried for them.

A finding file [records its JDK](finding-reads-as-fixed-on-another-jdk.md), so a library that reads the version cannot make it read as fixed. A seed records none.
