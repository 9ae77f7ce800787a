# With a long log retention, a leader that refuses every large command passed

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsRefusedSizeWithLongRetention`

## Symptom

`public-reports/raft-5/pending-byte-count-leaks` passed with `retained_entries: 10000`, the library's default.

## Cause

[An earlier fix](log-quota-still-gets-no-progress.md) made one write in each heartbeat interval to replace the retained entries.
That timed out after about 7,300 writes, and the check was then skipped without notice.

## Fix

The check makes up to 16 writes in each interval, so this script is a violation. It also compares the leader with its successor after a timeout.
A difference is then inconclusive, since a quota could explain it. That is the result with `retained_entries: 100000`.
