# A scripted crash could precede the save of a snapshot

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.scriptedCrashWaitsForASnapshotWhoseSaveIsNotReported`

## Symptom

On Ratis, `snapshot: B` and then `crash: B` tested no restart from a snapshot, and passed.

## Cause

Below claim level `LOG` nothing reports the save, so the step ends at the capture.

## Fix

A scripted `crash` of that node first waits for the time that a save is allowed. A wait in the `snapshot` step itself was
rejected, because it shifts the timing of 25 shipped findings.
