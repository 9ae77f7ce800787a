# In a full restore, a former only voter led alone although the newest backup ran

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

A cluster grew from A to A, B and C. B started first on the newer backup, yet A elected itself on the older one.

## Cause

A asks nobody, and waits two election timeouts for a vote request. B sent one only at its own timeouts.
The server also began A's wait before it had bound its port.

## Fix

B [announces its log](slow-disk-discards-newest-backup.md) at each heartbeat interval. A trusted server starts its recovery once its port is bound.
