# A sweep passed although the crashed node never restarted

- State: fixed
- Found by: an independent tester
- Test: `LivenessCheckIT.sweepRecoversANodeThatCrashesAtTheEndOfSettle`

## Symptom

A complete sweep passed a library that publishes a snapshot without a sync. The snapshot was still pending at the final `settle`.

## Cause

`settle` checked the catch-up once, at its start. A node that an addressed fault crashed later was still down when the run ended.

## Fix

`settle` repeats if a crash or an injected error during it leaves a node down, recovering or behind. Only those runs get longer.
