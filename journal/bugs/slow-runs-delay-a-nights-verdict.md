# A few Ratis runs take over ten minutes, so a large night has errors and a late verdict

- State: fixed
- Found by: a benchmark
- Test: `FillMonitorTest`, `StartedStepsTest.aRunCountsOnlyTheRepetitionsOfACycleThatItHasMade`, `ElectionLimitTest`, `WorkBudgetTest.onlyItsReceiversProgressAndTimePayForAChunk`, `VerdictDeadlineIT`

## Symptom

A [night of 20 minutes on 496 workers](../fleet-on-machines.md#a-night-on-ratis) had no verdict 387 s after its limit, where it was ended. The goal is 120 s.
Among 554,817 runs, 14 attempts had exceeded the run timeout of 600 s. In a second night, 82 of 328,128 runs took over 120 s, and 38 tasks were open 100 s after the limit.

## Cause

In 29 of those 38 tasks, `fill` was adding up to 20,000 writes to a run that could never become full-size, because over half of its events were heartbeats.
The others waited for a stall with a timeout ten or more times too long, or repeated a transfer of 20 MB. Nothing ended a run that still advanced.

## Fix

[Each cause](../long-tail.md) is removed, and the verdict has [a deadline](../verdict-deadline.md) that does not depend on that.
