# A torn copy that was restored in place was started

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

After `rsync --inplace`, the member became the primary with 0 of 100 rows.

## Cause

The restore kept the control file's inode, and skipped `PG_VERSION`.

## Fix

A control file whose change time differs from its modification time is suspect too. The script still showed the loss once after that fix,
probably because `rsync` skips a control file of the same second. So a table file that was restored after the control file's last write counts as well.
