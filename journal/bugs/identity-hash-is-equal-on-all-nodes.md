# State that depends on an identity hash code passes

- State: open
- Found by: an independent model tester
- Test: `WorkloadIT.reportsApplyThatDependsOnIdentityHashCode`

## Symptom

A workload that adds `command.hashCode()` of the `byte[]` to its state passes, although real replicas can diverge. By the code, so does one that
iterates a `Set.of` in a shared static field, and a library that stores data in hash order and reads it back by position.

## Cause

The hash code of an array or an enum constant is a constant of its class or name. All nodes of a run have the same orders, and a shared
static field has one value.

## Fix

None. The reference instance now has [its own orders](workload-hash-order-passes.md). Its own hash codes would break lookups in the tables that
it shares with the nodes, such as a static map whose keys are records of enum constants. That would blame correct workloads. A fix needs a
class loader for each process.
