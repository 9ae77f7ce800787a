# The cluster did not repeat the second crash of a probe

- State: fixed
- Found by: a campaign on SOFAJRaft with an emulated RocksDB, in which 4 of 1,040 runs were inconclusive
- Test: `ProbeEnvironmentTest.clusterRepeatsASecondCrashInARecoveryWithRandomCalls`

## Symptom

A probe found a violation after a second crash. The confirmation in the cluster passed, so the run was inconclusive.

## Cause

A probe ran as incarnation 0, and the number of an incarnation seeds the library's random numbers and the delays of its tasks.
A recovery whose calls depend on either made other calls in the probe than in the cluster. The second crash is addressed by its index among
those calls, so the cluster crashed elsewhere. The emulation of RocksDB flushes at random writes.

## Fix

A probe has the number that the restarted node would have. A recovery is reused only within one incarnation.
