# With duplicated messages, a library that repeats a rejected append reaches the event limit

- State: fixed
- Found by: a benchmark
- Test: `LinkTest.admitsFewDuplicatesWithoutProgressAndNoneWhileSaturated`

## Symptom

A faulty build of `raft` had a run with `duplicate_percent: 15` that was inconclusive after 31.9 million events and 152 CPU seconds. It blocked a merge check for 12 minutes.

## Cause

Each duplicate started another copy of the endless exchange. Before the link [saturated](../one-wait.md), there were more copies than it holds, so it overflowed at full speed for ever.

## Fix

A link admits 256 duplicates in an election timeout without progress, and none while it is saturated. The run is now a stall after 1.3 million events and 8 s.
