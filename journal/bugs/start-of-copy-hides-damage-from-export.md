# One start of a damaged copy made an export lose writes silently

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `DamagedExportTest.missingEntriesAreReportedAfterEachStartOfLostNodeUntilItCatchesUp`, `exportWarnsOnlyIfEveryDirectoryIsLost`

## Symptom

An only voter's directory was copied with an incomplete last segment, and started once. Its export then succeeded, and lacked 100 of 200 acknowledged writes.

## Cause

`markLost` deleted `acknowledged-index`, the only evidence of where the log had ended. Recovery wrote a new one at the shorter end.

## Fix

`markLost` first inspects the directory as an export does, and saves a synced index beyond the log in the new file `missing-entries`.
An export counts it while the node is lost and has no entry of a later term. It also warns if every directory is lost.
The cost is one more read of the log in `markLost`.
