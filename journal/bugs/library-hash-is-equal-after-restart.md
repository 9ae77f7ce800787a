# A library that stores an identity hash code passes

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsToVaryHashCodeOfEnumBecauseOfOpenBug`

## Symptom

A library that writes the hash code of an enum constant, or data in the order of `Set.of`, reads it back correctly after a restart.
A real process would get other values.

## Cause

All incarnations of a run have the same such hash codes and orders.

## Fix

None. [The fix for workloads](identity-hash-is-equal-on-all-nodes.md) needs a class loader for each salt, because enums and dependencies keep
hash codes in shared tables. Nodes in different loaders could not exchange a message as an object, or share coverage sites.
Other orders for each incarnation would also change the schedules of stored findings.
