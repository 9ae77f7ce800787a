# `check_steady_state` exhausted the heap at a low bandwidth

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsSaturatedLinkAsInconclusive`

## Symptom

At 650 bytes a second, the step ran until the JVM was out of memory.

## Cause

The check of the snapshot interval wrote at a fixed rate, far above what the links carried. The bounds of a wait grow with the log.

## Fix

The check does not write while the node lags by 1,000 entries, which is ten times the longest interval that it checks. The run is now inconclusive.
