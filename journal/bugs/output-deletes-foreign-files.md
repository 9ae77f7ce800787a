# `check` deleted files that it had not written

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile`

## Symptom

Another tool's `junit.xml`, and a directory with 16 digits under `builds/`, were lost.

## Cause

The lock file and the names were taken as proof of ownership.

## Fix

`crashpoint.manifest`, of version 1, lists each file with its size and checksum before the file is written. Only a matching file
is deleted; any other with a report's name moves to `replaced-*`. `runs.ndjson` has no checksum until its campaign ends.

A report of an earlier release has no manifest. It moves to `previous/`, serves as a baseline, and ends in `replaced-*`.
