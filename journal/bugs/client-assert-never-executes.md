# An `assert` statement in a workload's client never executed

- State: fixed
- Found by: an independent model tester
- Test: `AssertionIT.reportsAssertionOfWorkloadAsBrokenInvariant`

## Symptom

A client that checked its results with `assert` passed a faulty service. An `assert` in `checkInvariants` was reported as `node-failed`, which an injected error can excuse.

## Cause

Assertions were disabled outside a node, to keep them out of shared static initializers. The checker calls clients outside every node.

## Fix

The run's setting applies everywhere but in such an initializer, which has its own state. A failure inside the checker's call of `checkInvariants` is left to that caller.
