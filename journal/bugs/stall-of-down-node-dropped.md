# A stall was dropped if its node stopped inside its start

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.stallOfANodeThatRefusesEachStartIsReported`

## Symptom

A run passed after `settle` had timed out on a node that refused each start on an empty disk.

## Cause

The check restarted the node to record the stall in its incarnation. That incarnation had already ended, with an excuse.

## Fix

If the node is still down, it gets an incarnation whose library never starts, and the failure is recorded there. The check of
workload states had the same mistake.
