# JUnit could not confirm a finding with a directory of modules

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathsTest.expandsADirectoryOfModules`

## Symptom

With `--module-path DIR`, the confirming JVM failed with `NoClassDefFoundError`, and the campaign was undecided.

## Cause

`ClassPaths.listEntries` used each entry of the module path as a class-path entry.

## Fix

A directory without `module-info.class` stands for its jars and exploded modules. The library's dependencies come from the same list.
