# Two JUnit tests overwrote one finding file

- State: fixed
- Found by: a model tester
- Test: `GateTest.aLaterFindingWithTheSameIdKeepsTheEarlierFile`

## Symptom

Two tests found one signature. The file in the first test's failure message then replayed the scenario of the second, which may have another adapter.

## Cause

Both wrote `target/crashpoint/ID.yaml`. Likewise, `verifyTarget` named its files only by their check.

## Fix

A finding's files go to a subdirectory that is named by a hash of the finding file, and those of `verifyTarget` to one that is named by the build.
Files of earlier test runs now remain until the directory is cleaned.
