# A kill and a power loss make a server's own directory look like a copy

- State: fixed
- Found by: `check --target raft-server --runs 10000 --seed 70301`, in run 1997
- Test: `RaftServerTargetIT.killAndPowerLossInTwoRenewalsAreNoCopy`

## Symptom

The node starts as lost. An only voter then never serves again.

## Cause

The kill left `marker-state` written but unsynced. The next process relied on it, and rewrote the marker that the durable state still named.
The power loss brought that state back.

## Fix

A process syncs each state file, and its directory, when it first reads it.
