# A probe on ZooKeeper is judged by history that was saved after its crash point

- State: fixed
- Found by: `check --target zookeeper --runs 5000 --seed 8`, in four runs
- Test: `ServerReadBackTest.tellsWhetherOnlyLaterHistoryMakesARecoveryWrong`, `ViolationReviewTest.refutedProbeIsDeferredOnlyIfItNeedsLaterHistory`

## Symptom

The probe violates a recovery rule, the cluster's run with that crash does not, and so the run is inconclusive. It is never a pass or a violation.

## Cause

Where voters spread outside the log, a probe is compared with the model as it stands when the probe runs. [The journal](../zookeeper.md) has the runs.

## Fix

A captured crash point keeps its saved index. A refuted probe that is correct for the history through that index is deferred: its run passes, and the campaign stays incomplete until another run shows the symptom. Ignoring every refuted probe was rejected, because one of them is probably a real bug.
