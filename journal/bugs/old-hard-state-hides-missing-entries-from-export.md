# A hard state older than the log hid missing entries from an export

- State: fixed
- Found by: an independent tester of the fixes of the Raft library
- Test: `DamagedExportTest.hardStateOfEarlierTermDoesNotHideTruncation`

## Symptom

A copy had its `hard-state` from before an election, and a log that ended before its `acknowledged-index`, as a copy of a running node can.
`cluster export` exited with 0 and no warning, and the backup lacked an acknowledged write.

## Cause

The export took the hard state's term as the bound of the missing entries' terms. The copy's own log had a later term, so it seemed to replace them.

## Fix

The bound is at least the log's last term, as in `markLost`.
