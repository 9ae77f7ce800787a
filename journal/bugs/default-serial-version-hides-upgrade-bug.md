# Rewriting changed the default `serialVersionUID`

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`

## Symptom

An upgrade passed although, on a real JVM, the new release cannot read the old one's serialized state.

## Cause

The JDK computed the version from the rewritten class, which lacks static fields and has an added `hashCode`.

## Fix

`SerialVersions` stores the original class's version in a synthetic field before any rewriting.
