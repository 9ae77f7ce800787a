# The order of a shared map of enum keys could pass

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.reportsApplyThatDependsOnOrderOfSharedMap`

## Symptom

A workload that hashed the text of a static `HashMap` with two enum keys passed with every seed.

## Cause

A static initializer draws its order once, and the salted order was the same by chance.

## Fix

There, the salt reverses the order of the buckets. Keys in one bucket keep their order.
A first test also passed without the fix, because its names happened to give two orders.
