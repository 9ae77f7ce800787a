# `Selector.keys()` returned a copy

- State: fixed
- Found by: an independent model tester
- Test: `RealSocketComparisonTest.programHasResultsOfRealLoopback`

## Symptom

A server that keeps the set never saw a later channel, and got `no-progress`.

## Cause

The set was copied, so that it could be iterated during a registration.

## Fix

It is a view whose iterator takes the copy. The selected keys refuse an addition, as in the JDK.
