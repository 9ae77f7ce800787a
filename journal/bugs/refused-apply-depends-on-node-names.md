# A refused apply passed if node A had skipped its index

- State: fixed
- Found by: an independent model tester
- Test: `ClientReplyTest.findsARefusedApplyThatOneNodeSkipped`

## Symptom

The verdict changed when two nodes swapped names.

## Cause

One applied index served all nodes, which assumes real-time order.

## Fix

The applied index is kept for each command hash.
