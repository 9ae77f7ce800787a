# A node could not see an MBean of the workload's static initializer

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould`

## Symptom

`getAttribute` threw `InstanceNotFoundException`, which gave `node-failed`.

## Cause

The initializer ran when the target was loaded. It runs again in a node only when that node initializes the class.

## Fix

A call that finds no bean in the node's server goes to the bean of that name which the loader registered outside a node.
`isRegistered` and the queries still list only the node's own beans.
