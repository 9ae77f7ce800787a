# Below claim level `log`, a bootstrap from a snapshot was a violation

- State: fixed
- Found by: an independent model tester
- Test: `TraceStartTest.checksABootstrapFromASnapshotWithoutALog`

## Symptom

Nodes that were formatted with one snapshot were rejected at their first applied command.

## Cause

The applied history always began at the empty state.

## Fix

Until a command is saved, the state, voters and commands that a first incarnation recovers are adopted. Other claims at the same
index must agree.
