# Full-size runs got no install if the leader retained its log

- State: fixed
- Found by: a benchmark
- Test: `RatisIT.fillReachesFullSizeAlthoughTheLeaderRetainsItsLogForLaggingVoters`, `ScenarioFactoryTest.fillGetsASpareOfItsOwnUnlessTheProfileSetsTheirCount`

## Symptom

On Ratis, 17 of 113 full-size attempts passed without an install, and did not count. Each cost twice as much as one that counted.

## Cause

`fill` isolates a follower and compacts the leader's log. With its default purge policy, Ratis retains every entry that a voter lacks. So six attempts, with 3,150 writes, changed nothing.

## Fix

If the target declares no retention and the first attempt fails, a spare becomes a voter. [The journal](../full-size-runs.md) has the options.
