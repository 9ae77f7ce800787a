# A kill split the baseline between two directories

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile`

## Symptom

After a kill between two renames, every `check --baseline out --output out` exited with 2.

## Cause

`summary.json` moved first, and its presence was taken as proof that all files had moved.

## Fix

The report is copied to `previous/`, with `summary.json` last, and then each original is renamed over its copy. One directory is
whole at every point, so no recovery step exists. The cost is one copy of the report and its jars at each start. Renaming a
staging directory was rejected, because `previous/` may hold foreign files.
