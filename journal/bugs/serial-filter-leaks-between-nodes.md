# One node's deserialization filter applied to other nodes

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould`

## Symptom

A workload that sets a filter in `openState` only if none is set was "not deterministic".

## Cause

[Each registration](second-loader-repeats-jvm-registration.md) also became the default of its class loader.

## Fix

Only one that is made outside a node, or by a class whose static fields are shared, becomes that default.
