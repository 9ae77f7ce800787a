# The seed of a probe that ends its JVM can lack its crashes

- State: open
- Found by: a code review
- Test: `SearchLimitsIT.hostHasTheSeedOfEveryProbe`

## Symptom

If a probe ends a worker's JVM, the run is an error, but its seed can replay as a pass. `fleet runs` repeats the whole task.

## Cause

The worker reports the last seed that the JVM published. A probe's seed is published only when the watching thread samples it,
every 100 ms. The test shows that delay; it ends no JVM.

## Fix

None yet. Publishing before each probe would add a message for each recovery, at an unmeasured cost. It would still omit a second
crash at the end of a recovery, whose address takes another run to find.
