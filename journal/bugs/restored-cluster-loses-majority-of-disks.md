# A restored cluster had a majority of its disks rolled back, and the good library was blamed

- State: fixed
- Found by: [the soak](../soak-of-0.6.0.md), in 1 of 11,448,881 runs, and an independent model tester, in `check --seed 7302 --runs 2000`
- Test: `BackupRestoreIT.stepThatCannotRunIsInconclusive`

## Symptom

After a restore, two of three voters were rolled back, the second while the first was still lost. The library rightly elected no leader, and the run was `no-progress`. Release 0.5.0 has the bug too.

## Cause

`DiskLossBudget` limits the lost disks to a minority of each voter set since the oldest copy. It knew the first set at index 0, and the others from appended entries.
A restored cluster's first configuration has the index of the backup's end, and no node appends it. So it counted as older than every copy, and no set limited the losses.

## Fix

A copy records its own configuration at that configuration's index. Without a restore, an appended entry has already recorded the same.
The tester proposed the same change without having seen it.
