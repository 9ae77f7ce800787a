# Below claim level LOG, a restored cluster may drop its restored log

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.reportsDiscardedRestoredLogBelowLogLevel`

## Symptom

Each restored voter read its log back and then discarded it. The cluster applied none of 20 acknowledged writes, and the run passed.

## Cause

Only level `LOG` marked the restored commands as saved. Below it they were merely proposed.

## Fix

They now count as acknowledged writes, which every state machine must apply at their indexes, and which the voter must keep across a restart.
