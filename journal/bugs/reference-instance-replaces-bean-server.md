# Node A and a workload's reference instance erased each other's beans

- State: fixed
- Found by: an independent model tester
- Test: `BeanServerTest.separatesIncarnationsWithEqualNodeId`

## Symptom

A correct workload that read a bean which it had registered got `wrong-workload-state`.

## Cause

`BeanServers` kept one server for each node id. The reference instance has id 0, like node A.

## Fix

The key is the incarnation. `Incarnation.releaseResources` discards its server.
