# An online backup of a restored cluster may lose the restored writes

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.reportsBackupWithoutRestoredWrites`

## Symptom

With no client reply between a restore and the next backup, that backup could lack acknowledged writes, and the run passed. The first reads could lack them too.

## Cause

A backup's and a read's lower bound is the last index that a reply has revealed. The restored cluster's model started with 0.

## Fix

The first restored voter that recovers sets that bound to its last command. Every later backup must include it, also if it began earlier or no node has applied the command.
