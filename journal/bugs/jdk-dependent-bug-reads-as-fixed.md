# A bug that depends on the JDK without a visible probe reads as fixed on another JDK

- State: open
- Found by: a model review of [the scan for probes](real-fix-is-inconclusive-on-another-jdk.md)
- Test: `JdkProbeScannerTest.missesOtherDependenceOnTheJdkBecauseOfOpenBug`

## Symptom

A library's bug needs one release of Java, but only through a handler of `Throwable` or a changed behaviour of the JDK.
On another release its finding file passes, which counts as a fix. No such bug has been seen in a real library.

## Cause

A pass on another release stands unless `JdkProbeScanner` finds a read of the version, a reflective lookup or a handler of a linkage error.

## Fix

None. Refusing every pass on another release was tried, and [confirmed no real fix there](real-fix-is-inconclusive-on-another-jdk.md).
No scan can list all calls whose behaviour has changed. Replay on the release in `finding.jdk`, or record the file again with `crashpoint confirm` on a build that has the bug.
