# `fleet init --from` restores a truncated log without a warning, and finished campaigns vanish

- State: fixed
- Found by: an independent model tester
- Test: `LedgerBackupsTest.restoreRefusesTruncatedLogUnlessTheLossIsAccepted`, `BackupTest.exportRefusesDamagedLogUnlessAnotherHasItsEntries`, `DamagedReplicaTest`

## Symptom

Of the two directories of a majority, one lagged and the other's last log file was truncated. The restore exited with 0, and lacked a finished campaign.

## Cause

The export counted the synced entries that a directory lacks, but returned the count only for the directory that it chose. The fleet ignored it, and `cluster export` only warned.

## Fix

The library's export refuses unless the chosen log supersedes whatever the damaged one can have held: by its commit index, or by the damaged directory's term and synced index.
An intact deposed leader lacks nothing, so it is never refused. `--accept-missing-entries` restores the rest when no better copy exists.

## Cost

A program that exports a damaged directory, or a copy of a running node, must now pass `ExportOptions`.
