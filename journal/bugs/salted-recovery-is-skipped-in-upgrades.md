# A stored identity hash code passes in a run with an upgrade

- State: fixed
- Found by: a model review of the journal
- Test: `SaltedRecoveryIT.reportsStoredValueInRunThatStartsOnEarlierBuild`

## Symptom

With `cluster.upgrade_from`, `jvm.salted_recovery: true` checked nothing, and the run passed.

## Cause

The check loaded a second copy of the build under test only, and a node of such a run may still have the earlier build. So it skipped the run.

## Fix

Each node's disk is recovered by the second copy of the build with which that node would start next. A JVM may now also load an earlier build twice.

With the check in every run, `raft` passed 94 upgrades from 0.5.0. MicroRaft from 0.7, with SQLite, and five other targets from their own release made 463 runs,
of which 280 passed. None was inconclusive or an error, and no violation came from this check.
