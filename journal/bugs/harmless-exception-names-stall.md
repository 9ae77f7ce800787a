# A harmless caught exception becomes the cause of a stall

- State: fixed
- Found by: a model's trial as a new user
- Test: `NodeThreadsTest.stallNamesNoExceptionAfterWhichItsThreadContinued`, `stallOfReplicationNamesNoExceptionThatAFollowerOutlived`

## Symptom

A follower threw and caught "not the leader" for one call. An unrelated stall of that follower had this exception as its cause and signature.

## Cause

The first unchecked exception since the node's last apply counted as fatal, with no evidence of an effect.

## Fix

A single exception counts only if the thread that caught it has ended. For a stall of replication, no exception counts, repeated or not, after
which some follower has applied a command. An exception that a pool's task catches once is no longer named, even if it is the cause.
