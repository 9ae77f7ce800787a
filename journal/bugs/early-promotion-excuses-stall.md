# The promotion of an unreachable node excuses the stall that it causes

- State: open
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

The mutant `voter-promoted-before-catch-up` passes the default campaign. A script with its trigger is only inconclusive.

## Cause

`MajorityCheck` requires progress only while the connected nodes are a quorum in every running node's configuration. The
mutant's joint configuration ends that.

## Fix

None; the test is expected to fail. Judging by the configuration before the change would cause false alarms. Raft permits a
promotion without a catch-up, and a new voter may also fail just after its catch-up. A rule needs a capability that promises the catch-up.

`PROGRESS_WITH_MAJORITY` cannot serve as that capability. MicroRaft declares it, and the test's script ends on MicroRaft as on the mutant: the
connected nodes are no quorum. A stricter excuse would therefore blame MicroRaft too.

For the bundled library, the mutant fails `ClusterTest.newVoterIsNotPromotedBeforeItHasCaughtUp`, which `mutants/verify` checks.
