# `Package.getImplementationVersion` was null

- State: fixed
- Found by: an independent model tester
- Test: `HostIndependenceTest.packageHasVersionOfItsJar`

## Symptom

An upgrade passed although the new release refuses the version that the old one stamps on its files.

## Cause

The loader defined classes without their jar's manifest and without a code source.

## Fix

It defines each package from the manifest. The code source is a constant URL, because real paths differ between machines. The
build id still omits manifests, since stored findings depend on it.
