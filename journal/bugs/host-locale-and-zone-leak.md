# The host's locale and zone reached the library

- State: fixed
- Found by: an independent model tester
- Test: `HostIndependenceTest.jdkUsesFixedLocaleAndZoneWhileTargetIsLoaded`

## Symptom

On a German host, `Scanner` could not parse what `String.format` had written. `Date.toString` gave traces that differed
between zones.

## Cause

Only listed call sites were redirected. The JDK's own classes read the JVM's defaults.

## Fix

`JvmDefaults` sets `Locale.US` and UTC while a target is loaded. Launcher options would lose to `JAVA_OPTS` and miss JUnit.
Tests that run in parallel in the same JVM see these defaults too.
