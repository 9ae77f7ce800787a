# A handled I/O error excuses a promotion before the catch-up

- State: fixed
- Found by: an independent model tester
- Test: `VoterChangeProgressIT.handledIoErrorDoesNotExemptAPromotionBeforeCatchUp`

## Symptom

A leader handled a failed deletion, and seconds later made an unreachable node a voter. The run passed.

## Cause

The check reports a stall, which a recent failed call excuses.

## Fix

No I/O error excuses this report. It keeps its rule and its finding id.
