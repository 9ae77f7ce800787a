# Only the first line of `JAVA_OPTS` reached the JVM

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.everyLineOfJavaOptsReachesTheJvm`

## Symptom

A library property on the second line caused a bug, and the campaign passed.

## Cause

The start script split the variable with `read`, which ends at a line feed.

## Fix

Line feeds and carriage returns separate options, as spaces do.
