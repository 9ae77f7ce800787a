# A progress check takes its own writes for a download, and waits ten times too long

- State: fixed
- Found by: a benchmark
- Test: `DiskGrowthTest`

## Symptom

A night of ten minutes on Ratis had no verdict five minutes after its limit. Two of its 9,159 runs had not ended, and one had exceeded the
run timeout. One wait had a timeout of 1,234 s of virtual time, and still ran after 14,000 s. The other had 1,723 s, and ran after 5,100 s.

## Cause

A wait continues while [some disk grows](throttled-download-of-large-command-is-a-stall.md). In the first run, the writes with which the check triggers
deferred work made every disk grow. In the second, the disks of two healthy nodes grew by one log segment for each of endless elections.
Each sample also visited every file, so the cost was quadratic.

## Fix

Growth counts only on a node that lags and applies nothing. Both runs now end with their violation, and `replay` takes 107 and 122 CPU seconds.
