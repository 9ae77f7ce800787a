# `group-returned` is attributed to an unrelated action

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.deletionThatIsNotStoredIsNotAttributedToTheNextActionOfAnotherGroup`

## Symptom

A host that did not store a deletion was reported as "The disk does not back the committed claim in RaftLog.advanceCommitIndex".
That claim belonged to another group, and was part of the signature.

## Cause

The completion of a request changes what a host must open, but has no checkpoint. So the window seemed to open at the next action.

## Fix

The attribution repeats the previous checkpoint with the later one's replicas. If that fails too, the completion is the cause, and the finding names no action.
The window's own symptom decides that, since the run may end with another one.
