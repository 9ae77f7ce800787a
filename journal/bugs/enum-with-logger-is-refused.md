# An enum with a cached logger was refused

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`

## Symptom

An enum that obtained a logger from a caching factory was reported as an escape.

## Cause

`DiscardedWrites` counted the constants of all enums, such as the logger's level.

## Fix

It counts only those of the enum under initialization. `EnumRegistries` also follows the enum's private methods, so a
constructor can register through one.
