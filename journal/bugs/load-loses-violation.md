# `cluster load` exits with 3 although its clients saw lost writes

- State: fixed
- Found by: an independent model tester
- Test: `ClusterLoadCommandTest`

## Symptom

A cluster that was down at the end, an unexpected status or an existing history file hid a violation, and the history was lost.

## Cause

Each threw an exception, which gave exit status 3.

## Fix

Every history is checked. A failure turns only a pass into `inconclusive`. The history file is checked before the load,
and a later failure to write it keeps the status. A 507 counts as a write without effect.
