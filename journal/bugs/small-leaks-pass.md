# A slow leak passes

- State: open
- Found by: a code review
- Test: `MissedBugsIT.reportsLeakOfOneFileInTwoRepetitions`

## Symptom

A node passes if it leaks at most 48 files in 64 repetitions of a fault cycle, or a few bytes a repetition within one file.

## Cause

`ResourceHistory` allows 48 leftovers, because a correct library may delete them in batches. Within 128 repetitions, a slow leak
and a bounded accumulation give the same samples.

## Fix

None; the test is expected to fail. An allowance of 8 caused [false alarms](../life-cycle.md). More repetitions would only move the
limit. An exact rule needs a target to declare the bound of its leftovers.
