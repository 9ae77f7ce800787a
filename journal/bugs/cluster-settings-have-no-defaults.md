# The settings in `cluster.json` have no defaults

- State: fixed
- Found by: an independent model tester
- Test: `ClusterDirectoryTest.appliesDefaultsOfOmittedSettings`, `namesCauseOfInvalidFile`

## Symptom

An omitted key stopped the node, while `1500.7` or `""` passed as an integer.

## Cause

Every key was required, and Jackson's coercions were on.

## Fix

`settings` and its keys are optional. An integer must be a JSON integer, and the encoding a name.
