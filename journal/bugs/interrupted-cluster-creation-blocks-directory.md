# An interrupted cluster creation cannot be repeated

- State: fixed
- Found by: an independent model tester
- Test: `ClusterDirectoryTest.repeatsInterruptedCreationWithNewPeerKey`, `neverDeletesNodeThatHasRun`

## Symptom

`peer-key already exists`, although no node had run.

## Cause

The creation could not tell its own leftovers from a cluster that had lost `cluster.json`.

## Fix

It holds a locked file `creation-in-progress`. A repetition that finds the file deletes the leftovers, unless a node has run, and draws a new key.
