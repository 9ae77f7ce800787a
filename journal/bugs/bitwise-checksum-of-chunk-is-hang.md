# A bitwise checksum of a large chunk was a hang

- State: fixed
- Found by: a campaign on `legal/files-verified-bitwise`
- Test: `LongLoopTest.budgetIsASettingAndGrowsWithTheData`

## Symptom

A snapshot of 20 MB in one chunk gave `node-hung`.

## Cause

Only bytes that a task had already read or written earned a budget for loops over bits. The checksum precedes the write.

## Fix

The last budget allows two passes over the bits of the run's data. A real hang in a large run takes longer to confirm.
