# A very costly run is reported unshrunk

- State: open
- Found by: a benchmark
- Test: `known-bugs/costly-run-is-not-shrunk/repro`

## Symptom

A script of 4,006 steps is reported whole, although the same bug in 1,806 steps shrinks to 2. The finding still replays.

## Cause

The shrinker makes no trial if one run exceeds its budget of about ten CPU seconds.

## Fix

None; the test is expected to fail. Any bound leaves some run unshrunk. A minimum number of trials was not added, because it would
multiply the time of the costliest Shrink tasks, and a task that times out reports no finding at all.
