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
It passed with 0.3.0, so the changelog has that step. A provider list for each loader was rejected, because the JDK's own lookups would not use it.
Removing the second loader was rejected too, because a false pass is worse than an escape. See also [`setSerialFilter`](second-loader-cannot-set-serial-filter.md).
