# A jar's `Class-Path` was followed by `replay` but not by `check`

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.ignoresTheClassPathOfAManifest`

## Symptom

One build had two verdicts, if a resource beside its jar configured it.

## Cause

Resources were found by `URLClassLoader`, which follows the manifest. A campaign loads copies of the jars, with nothing beside them.

## Fix

Only a resource in one of the bundle's jars is found.
