# A workload whose replicas diverge by hash order passes

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.reportsApplyThatDependsOnHashOrder`

## Symptom

An apply that took the first element of `Set.of`, or of a `HashSet` of enum constants, passed 300 runs. Real JVMs gave several digests.

## Cause

Those orders were drawn once for each run, so the nodes and the reference instance always agreed.

## Fix

`ReplayCheck` salts the seed while its instance runs. A seed for each incarnation was rejected: it would change the schedules of stored
findings. [Direct uses of an identity hash code](identity-hash-is-equal-on-all-nodes.md) had their own fix.
