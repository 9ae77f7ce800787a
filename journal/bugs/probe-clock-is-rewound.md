# A probe recovered at time 0

- State: fixed
- Found by: an independent tester
- Test: `ProbeEnvironmentTest.probeSeesNoClockThatIsEarlierThanItsDisk`, `SecondCrashSelectionTest.recoveryAloneReplacesRunsOnlyIfItAgreesWithTheCluster`

## Symptom

A correct library that compares the clock with a stored time was inconclusive in 195 of 200 runs. With a recovery bug added, the
deciding case passed it.

## Cause

Each isolated recovery started a new virtual time. The sweep then took its failure as the reference, and dropped every second
crash with the same failure.

## Fix

A probe starts at the time of its crash plus the downtime, with the node's clock jumps. If the first crash recovers differently
alone than in the cluster, the cluster runs every distinct second crash.
