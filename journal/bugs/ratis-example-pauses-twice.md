# The Ratis example threw at a second `pause`

- State: fixed
- Found by: an independent model tester
- Test: `RatisStateMachineTest.toleratesSecondPause`, in `examples/ratis-adapter`

## Symptom

A finding of `examples/ratis-adapter` named the illegal transition `PAUSED -> PAUSING`.

## Cause

Ratis can pause a state machine that is already paused. The example made the transition without a check.

## Fix

It pauses only a running state machine, as `targets/ratis` does.
