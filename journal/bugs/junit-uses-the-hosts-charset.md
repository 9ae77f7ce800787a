# The default charset was the host's

- State: fixed
- Found by: an independent model tester
- Test: `HostIndependenceTest.defaultCharsetIsUtf8WhileTargetIsLoaded`

## Symptom

On JDK 17 in the POSIX locale, JUnit reported a violation that `replay` did not show.

## Cause

Nothing fixed the default charset. Only the launcher avoided an ASCII locale.

## Fix

While a target is loaded, the JVM's default is UTF-8, as its locale and zone are fixed. Redirecting the calls would miss those inside the JDK, and refusing the JVM would fail tests that work.
