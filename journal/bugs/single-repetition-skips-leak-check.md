# `repeat_cycle` with one repetition checked nothing

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.singleRepetitionOfACycleFindsALeak`

## Symptom

A script that ended with `repeat_cycle` passed a library that leaks a file in each repetition.

## Cause

Growth needs two samples, and the default count is 1. An added repetition that did not complete also ended the check in silence.

## Fix

A cycle has at least two repetitions. Any repetition that does not complete makes a scripted step incomplete.
