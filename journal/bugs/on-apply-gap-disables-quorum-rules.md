# With `on_apply`, one dropped event turned the quorum rules off

- State: fixed
- Found by: an independent model tester
- Test: `ConfigurationOnApplyTest.checksCommitsAfterAGap`

## Symptom

A commit on the leader alone passed, 200 writes after one dropped timer event.

## Cause

A gap made the voters unknown, and only `on_append` restored them.

## Fix

A quorum must hold in some configuration between the applied and the commit index. If there is only one, the voters are known
again.
