# With `on_apply`, a node could use any voters since its last snapshot

- State: fixed
- Found by: an independent model tester
- Test: `ConfigurationOnApplyTest`

## Symptom

A leader that had applied commands after two voter changes committed with two of five voters, and passed.

## Cause

The lower bound of the voters was the last recovered or installed snapshot.

## Fix

The last applied command is a lower bound too, in a running node and in a recovery, at every claim level. The commit index would
reject libraries that apply later. A change also needs a quorum of the voters that it replaces.
