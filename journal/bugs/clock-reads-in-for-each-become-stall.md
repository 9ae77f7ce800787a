# Clock reads in `forEach` or `removeIf` become a stall

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsComparisonBecauseOfOpenBug`

## Symptom

With `threads=simulated`, a `removeIf` that reads the clock for each of 20,000 elements takes 19.7 s of virtual time.

## Cause

Each clock read is charged as a poll. The loop is inside the JDK, so nothing marks it as advancing.

## Fix

None was attempted. Charging every clock read as advancing would also apply to busy waits in dependencies, which only these
reads reveal. A fix has to mark the callbacks of bulk operations.
