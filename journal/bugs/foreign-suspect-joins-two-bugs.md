# A missing sync is grouped with another bug whose code it suspects

- State: fixed
- Found by: `BaselineIT.threeNightsAreReportedAsNewOngoingAndFixed`, after the generators had changed
- Test: the same

## Symptom

A build with three bugs is reported as "about 2 bugs". Every finding is listed, and the verdict is right.

## Cause

Two findings with one first suspect were always related. The unsynced snapshot's first suspect was the recovery of the log, where the other bug is.

## Fix

A missing sync joins a finding of another kind by that suspect only if it is a frame of the sync's own stacks. The ranking itself is unchanged.
