# A sweep omitted second crashes after the recovery

- State: fixed
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `SweepCompletenessTest.secondCrashReachesAWriteThatOnlyARestartedNodeMakesLater`, `DecidingCaseIT.mutantIsCaughtWithTheRightAnswers`

## Symptom

The deciding case passed the mutant `overlap-truncated-then-rewritten`. A crash in the install, and a second one after the recovery, lose an entry.

## Cause

`sweep.recovery` covered the recovery, the first call after it, and the promises about unsynced state. A restarted node then makes calls
that the run without a crash never makes, and these got no crash.

## Fix

Every call of the next incarnation gets second crashes, and the rule that chose among them is deleted. Ending at the next install
was rejected, because that install meets the files that the first one left.

The deciding case on the bundled library grew from about 1,300 runs and 16 CPU seconds to about 4,000 and 33.
A faulty library costs far more: one first crash of Ratis had 1,019 violating second crashes. So after the recovery, one run stands for the
losses at one call that give the same violating state. The example now allows a million runs.

A bug that needs a resent request took [another fix](sweep-misses-other-restart-timings.md).
