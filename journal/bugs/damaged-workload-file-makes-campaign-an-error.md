# Damage in a workload's file makes a campaign an error

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadFilesIT.crashDamagesNoFileOfAWorkload`

## Symptom

A flipped bit in a length prefix made a correct workload allocate gigabytes, and 7 of 300 runs were out of memory.

## Cause

The library's claim of the disk model `corrupt` let faults damage the workload's files, although nothing judges a state after damage.

## Fix

A disk has a filter for the paths that a crash or `damage_disk` may damage, which excludes the workload's. `lose_file` skips them too.
