# The throttle of the load leaves a stall undecided, also with small snapshots

- State: open
- Found by: an independent model tester
- Test: `ThrottledLoadIT.transferThatFinishesOnlyAtAReducedLoadIsInconclusiveBecauseOfOpenBug`

## Symptom

MicroRaft's M12 under `settle_under_load`, with five voters and a slow link, was inconclusive in 4 of 9,941 runs, with snapshots of 33 to 682 KiB.
The manual named only snapshots of megabytes. With a snapshot of 20 KB, the same script is a violation.

## Cause

[The throttle](load-throttle-hides-stall.md) bounds the leader's disk. A slow link prolongs the wait, so the load falls before the wait ends, and a transfer then succeeds.
The run has not shown what the full rate would do for the rest of the wait.

## Fix

None. The proposed violation after 16 failed transfers was not built: a correct library may be sent any number of snapshots before one transfer ends,
and no rule promises a count. The run is never a pass, and other runs of a campaign report the stall. The manual now names the slow link too.

Removing the throttle was tried. It decides this case, but a larger snapshot then turns the run into an error:

| MicroRaft | With the throttle | Without it |
|---|---|---|
| The test's script, with snapshots of 2 MB | Inconclusive; 431 MiB resident | `no-progress`; 2,558 MiB resident, in a heap of 4 GiB |
| Snapshots of 6 MB, and three times the bandwidth | Inconclusive; 623 MiB resident | Out of memory in a heap of 2,400 MiB |

Without the throttle, 121 generated runs on one thread had no error, and 12 showed M12. [An earlier campaign](load-check-withdrawn-from-targets.md) ran out of memory in 4 of 761.
