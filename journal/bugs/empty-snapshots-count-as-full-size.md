# Empty snapshots counted towards a full-size run

- State: fixed
- Found by: an independent tester
- Test: `RunStatisticsTest.onlySnapshotsWithBytesCountTowardsFullSize`

## Symptom

A run counted as full-size although its only install had 80 bytes.

## Cause

A snapshot at a command that empties the state has no padding, but only the setting was compared.

## Fix

Such snapshots do not count, and `fill` goes on until enough others exist. Earlier counts of full-size runs were too high.
