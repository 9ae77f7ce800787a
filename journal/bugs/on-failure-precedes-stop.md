# A node applied commands after `onFailure`

- State: fixed
- Found by: an independent model tester
- Test: `RequestOutcomeTest.nodeHasStoppedWhenItReportsFailure`

## Symptom

A host cleared its state in `onFailure` and started a new node, which counted 490 of 300 increments.

## Cause

The callback ran before the steps on the other executors had ended. If it threw, the files stayed open.

## Fix

`onFailure` runs last: after the files are closed and the future of `stopNode` is complete. A step that hangs therefore delays it.
