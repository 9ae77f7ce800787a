# A library's overrides of redirected methods never ran

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`

## Symptom

A subclass of `File` whose `delete` also syncs the directory got `cannot-restart` for an unsynced deletion. Overrides in
subclasses of `InputStream` and `Properties` were skipped too.

## Cause

`CallRewriter` turned a virtual call into a static call of the replacement, whatever the receiver's class.

## Fix

A virtual call goes to a generated dispatcher, which calls the target's override if there is one. A `super` call goes to the
replacement. Where one JDK method calls another, as `mkdirs` calls `mkdir`, the replacement looks for an override too.

A bridge method in the calling class was rejected, because its frame would become the call site in signatures. The cost is
one class check for each call.
