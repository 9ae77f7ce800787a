# The reference instance got an object of the nodes' class loader

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.reportsEscapeForObjectOfOtherClassLoader`

## Symptom

A workload that registered a security provider, and cast it to its own class, got `wrong-workload-state`.

## Cause

[Both class loaders](identity-hash-is-equal-on-all-nodes.md) share the JDK's registries.

## Fix

A failed cast between two classes of one name is an escape. Such a workload must construct its provider.
A setting that the JDK accepts only once, such as `setSerialFilter`, still fails the second load.
