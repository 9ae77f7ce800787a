# A new voter that the leader has not contacted counts as caught up

- State: fixed
- Found by: a night of 3 million runs, in one of them
- Test: `PendingWorkIT.uncontactedVoterHasNotCaughtUp`, `IdleVoterChangeCheckTest.laggingVoterThatGetsOnlyHeartbeatsIsAViolation`

## Symptom

The leader could not commit until another voter had its snapshot. It then abandoned each slow transfer to the new voter, as it may, and got `no-progress`.
The same check required nothing once a lagging new voter had been sent any message, even if it then got only heartbeats.

## Cause

A node that was sent nothing counted as having no lag, and one election timeout without lag was remembered for the whole wait.

## Fix

A new voter lags whether or not it was contacted. The wait is exempt only if the new voters have lagged for 16 election timeouts in which one of them was sent entries or chunks. It then ends at once. Any other wait that reaches its bound is a stall.

## Cost

A step whose new voter still lags now waits up to 16 election timeouts longer.
