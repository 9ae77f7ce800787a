# The throttle of the load leaves a stall undecided, also with small snapshots

- State: limit
- Found by: an independent model tester
- Test: `ThrottledLoadIT` requires that such a run is inconclusive, and no pass

## Symptom

MicroRaft's M12 under `settle_under_load`, with five voters and a slow link, was inconclusive in 4 of 9,941 runs, with snapshots of 33 to 682 KiB.
The manual named only snapshots of megabytes. With a snapshot of 20 KB, the same script is a violation.

## Cause

[The throttle](load-throttle-hides-stall.md) bounds the leader's disk. A slow link prolongs the wait, so the load falls before the wait ends, and a transfer then succeeds.
The run has not shown what the full rate would do for the rest of the wait.

## Fix

None. The proposed violation after 16 failed transfers was not built: a correct library may be sent any number of snapshots before one transfer ends,
and no rule promises a count. The run is never a pass, and other runs of a campaign report the stall. The manual now names the slow link too.
