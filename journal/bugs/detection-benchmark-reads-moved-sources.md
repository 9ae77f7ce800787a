# The detection benchmark crashed on every mutant

- State: fixed
- Found by: a run of `benchmarks/detection`
- Test: `.ci/benchmark-sources`

## Symptom

The benchmark ended with a `KeyError` for a source file.

## Cause

The library jar's sources had moved to `META-INF/sources`, and `benchmarks/triage/builds.py` still read the old path.

## Fix

It reads the new path.
