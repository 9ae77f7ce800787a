# One slow merge check takes all threads of its priority, and every later check waits for its end

- State: fixed
- Found by: a benchmark
- Test: `FleetSharingTest.letsNoSlowCheckBlockLaterCheck`

## Symptom

On [200 workers](../day.md), a campaign of 20,000 runs of Ratis had the priority of a merge check, as it does by default. Gates that
need a minute stayed queued behind it. On four threads, one gate whose old build had slow runs held up the others for 12 minutes.

## Cause

Merge checks are served in order of arrival, and the width of the oldest doubles every 24 s without a bound.
Only a run count above 50,000 kept a campaign out of that queue, and a run count says little about the work.

## Fix

A check leaves the queue after two minutes of service, and then shares its priority equally with the other campaigns.
