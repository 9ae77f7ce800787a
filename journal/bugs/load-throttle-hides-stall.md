# The throttle of the load turns a stalled transfer into a pass

- State: fixed
- Found by: an independent model tester
- Test: `ThrottledLoadIT`, `LoadThrottleTest.onlyRepeatedTransfersAtALowerRateMayHideAStall`

## Symptom

MicroRaft's M12 with snapshots of 2 MB and a link of 800 KB/s passes `settle_under_load`, and counts as coverage of that check.
Release 0.4.0 reports the same script as `no-progress`. No release has this bug.

## Cause

[`LoadThrottle`](load-check-withdrawn-from-targets.md) halves the rate of snapshot requests as the leader's disk grows. The stall needs snapshots that
are more frequent than a transfer is long, so the throttle ended it: the 51st transfer succeeded. Without the throttle, 636 transfers failed.

## Fix

If the throttle has acted, and a lagging node was sent four or more different snapshots, a catch-up makes the run inconclusive and is no coverage.
Four is the least number of snapshots for one halving.

Reporting such a run as a violation was not built: at the full rate, the fifth transfer of a correct library might have succeeded.
So a store that keeps every snapshot shows this stall as a finding only with small snapshots, such as the 100 KB of M12's example.
