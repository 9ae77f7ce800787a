# A slow leak passes

- State: limit
- Found by: a code review
- Test: `DeclaredPromisesIT.reportsOneByteAboveALimit`, `reportsOnlyTheMutant`, `ResourceHistoryTest.acceptsLeakOfOneFileInTwoRepetitionsBecauseOfOpenBug`, `reportsLeakOnlyAbove52FilesIn64Repetitions`

## Symptom

A node passes if it leaks at most 48 files in 64 repetitions of a fault cycle, or a few bytes a repetition within one file.

## Cause

`ResourceHistory` allows 48 leftovers, because a correct library may delete them in batches. Within 128 repetitions, a slow leak
and a bounded accumulation give the same samples.

## Fix

A target declares `getFileLimits`, which are exact: one surplus file or byte is a `resource-leak`, without any repetition.

The symptom, such as one file in two repetitions, remains for files that have no constant bound, such as log segments, and for those that a target does not declare. For any
number of repetitions, a library that deletes its leftovers in a larger batch gives the same samples as one that leaks them.
An allowance of 8 caused [false alarms](../life-cycle.md), so the fault cycle keeps its 48.
