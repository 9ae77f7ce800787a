# A repeated submission silently ignores its options

- State: fixed
- Found by: an independent model tester
- Test: `RepeatedSubmissionIT`, `LedgerTest.appliesOrRefusesEachOptionOfRepeatedSubmission`

## Symptom

`check --priority 7` attached to the same command's queued campaign, which kept its priority. A file of equal content but another name attached too, and the night entered the first file's history.
`--attach` ignored every option that defines a campaign.

## Cause

The key covers only what the runs depend on, and the ledger compared nothing else.

## Fix

A submission that attaches sets the priority, within its team's limit. The ledger refuses one with an equal key and another time limit or other system properties.
The key also covers the target's name, the paths that replay commands name, the baseline's changed methods, and the order of the old build's jars. `--attach` refuses a file and those options.
