# A power loss that only leaves connections half-open is reported as a process kill

- State: fixed
- Found by: an independent model tester, with an adapter for Berkeley DB JE 18.3.12
- Test: `RaftServerTargetIT.powerLossThatLeavesConnectionsHalfOpenIsNotReportedAsKill`

## Symptom

A finding said both "write lost after a power loss" and "needs no power loss". With the mutant `half-open-connection-blocks-peer`, a script passed with
a process kill and stalled with a power loss. That violation's report named a process kill.

## Cause

A report showed a power loss that dropped no stored data as a process kill. That rule is older than the simulated sockets: a kill closes the node's
connections, and a power loss does not.

## Fix

A fault records whether it left a connection to another host half-open. Such a power loss keeps its name, and the line `disk model` gives that difference.
