# In a full restore, a replaced voter's backup beat the newest one

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

D had replaced C, and had the newest backup. All four nodes were restored, and A and B elected C.

## Cause

D [announced its log](slow-disk-discards-newest-backup.md) only to A and B. That kept them from campaigning, but not from voting.

## Fix

For one election timeout after it hears of a newer log, such a node refuses every candidate whose log is older than that.
