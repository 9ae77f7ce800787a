# Three `settle` steps give every whole server `no-progress`

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.stepThatNeedsIndexesIsInconclusive`

## Symptom

`settle_majority`, `settle_successor` and `settle_under_load` reported "a connected majority saved no write" for any correct server, without a fault.

## Cause

They wait for an acknowledged log index, which client processes never report.

## Fix

At claim level `CLIENTS` they are incomplete, and say why. `settle` checks each bare majority at that level.
