# A probe on ZooKeeper is judged by history that was saved after its crash point

- State: open
- Found by: `check --target zookeeper --runs 5000 --seed 8`, in four runs
- Test: none yet

## Symptom

The probe violates a recovery rule, the cluster's run with that crash does not, and so the run is inconclusive. It is never a pass or a violation.

## Cause

Where voters spread outside the log, a probe is compared with the model as it stands when the probe runs. [The journal](../zookeeper.md) has the runs.

## Fix

None yet. A captured crash point must keep the history of its instant. Ignoring every refuted probe was rejected, because one of them is probably a real bug.
