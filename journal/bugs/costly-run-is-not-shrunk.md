# A very costly run is reported unshrunk

- State: fixed
- Found by: a benchmark
- Test: `RegressionScriptsIT`

## Symptom

A script of 4,006 steps is reported whole, although the same bug in 1,806 steps shrinks to 2. The finding still replays.

## Cause

The shrinker makes no trial if one run exceeds its budget of about ten CPU seconds.

## Fix

The budget is at least six runs of the example, so shrinking a costly run takes that much longer.
