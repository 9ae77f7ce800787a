# Targets could not load the caching MD5

- State: fixed
- Found by: a benchmark, before any release
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm` with `computeMd5`

## Symptom

Each snapshot of Ratis failed with a `NoClassDefFoundError`, and its leader restarted log appenders until the heap was full.

## Cause

`ApiClassLoader` did not list the new package. The cache's tests called it directly, and not from a target.

## Fix

The package is listed.
