# State that depends on an identity hash code passes

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.reportsApplyThatDependsOnIdentityHashCode`, `passesApplyThatLooksUpIdentityHashCodeInStaticTable`

## Symptom

A workload that adds `command.hashCode()` of the `byte[]` to its state passes, although real replicas can diverge. By the code, so does one that
iterates a `Set.of` in a shared static field, and a library that stores data in hash order and reads it back by position.

## Cause

The hash code of an array or an enum constant is a constant of its class or name. All nodes of a run have the same orders, and a shared
static field has one value.

## Fix

The reference instance runs in a second class loader, with a salt in every identity hash code. Its static initializers inherit the salt, so
its tables agree with its lookups. A shared `Set.of` draws its order only once, so the salt reverses that order.

A salt without that loader was rejected: a key that stores its hash code would miss in a static table. A first version salted only the wait
for the instance, and the second test caught it, because an idle executor starts a task at its submission.

A target with a workload is now loaded twice. A native library that the JVM refuses to load twice is an escape.
[A library's own uses](library-hash-is-equal-after-restart.md) remain open.
