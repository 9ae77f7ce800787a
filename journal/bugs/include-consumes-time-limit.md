# Included files used up `--time-limit`

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.noOtherTaskUsesTheTimeLimitOfTheSearch`

## Symptom

The campaign's own search made no run, or a shorter search passed.

## Cause

All stages were queued at the start, ahead of the search.

## Fix

With a time limit, the reruns, the included files and the canary start after the search. Such a campaign takes that much longer.
