# A campaign lost its directory between its two JVMs

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.aReservedOutputDirectoryRefusesAnotherCampaign`

## Symptom

A later campaign took the directory, and the running one exited with 2.

## Cause

The file lock ends with the first JVM.

## Fix

That JVM writes the launcher's process id and start time to the lock file, and other campaigns are refused while that process
runs. A campaign on another machine, or in another PID namespace, cannot see it; the second JVM then waits for the lock.
