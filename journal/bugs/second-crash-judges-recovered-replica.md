# A probe's second crash blames a replica for what it did after its recovery

- State: fixed
- Found by: [a campaign on the correct host](../several-groups.md#wrong-guesses)
- Test: `SeveralGroupsIT.secondCrashOfAProbeDoesNotJudgeWhatARecoveredReplicaDidSince`

## Symptom

With several groups of one voter, 5 of 12,054 runs were inconclusive, because the cluster refuted a probe.

## Cause

A probe runs until every replica has recovered. The first elected itself meanwhile, which no model saw.

## Fix

A second crash judges only the groups that had not recovered before it.
