# A real fix was inconclusive on another JDK

- State: fixed
- Found by: a model tester of [the fix that records the JDK](finding-reads-as-fixed-on-another-jdk.md)
- Test: `JdkProbeScannerTest`, `CrashpointTest.findingOfAnotherJdkPassesOnALibraryWithoutProbes`, `MissingEvidenceIT.aPassOnAnotherJdkIsNoFix`

## Symptom

A finding of the bundled Raft library, which never looks at the JDK, was recorded on JDK 17 and fixed. On JDK 25, `replay` and `saved_findings` exited with 3,
`--bisect` with 125, and a history kept the finding as `not-reproduced`. JUnit's `replayFinding` threw.

## Cause

`RecordingCheck` refused every pass on another feature release.

## Fix

A build that cannot tell two releases apart makes the same run on both, so its pass stands. `JdkProbeScanner` reads the classes that the library and the adapter can reach.
The pass stays inconclusive if one of them reads the JDK's version, names a JDK class in a string, or looks up members by reflection, or if the library catches a linkage error.
Outside the library, a lookup counts only beside a literal of a JDK class. A scan of all jars would not do, because under JUnit they are the test's whole class path.

The scan takes up to half a second on the bundled targets, and runs only if the releases differ. It finds such a class in all of them but `raft`, so their fixes still need the recorded
release or `crashpoint confirm`. It [misses other ways](jdk-dependent-bug-reads-as-fixed.md) to depend on the JDK.
