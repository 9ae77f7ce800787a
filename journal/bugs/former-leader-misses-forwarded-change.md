# A former leader never learns that its forwarded change was committed

- State: fixed
- Found by: CI, where `ThreadedClusterTest` failed once under load
- Test: None; the code is [deleted](../restore.md)

## Symptom

`changeVoters` to one other node failed with `OUTCOME_UNKNOWN` after five election timeouts, without any fault. The change was committed.

## Cause

The new leader dropped its removed members at the first heartbeat after the commit. A former leader that lagged by one heartbeat interval
never got the entries for which it waited.

1,741 repetitions of the test did not show it. A heartbeat interval of 5 ms on four busy cores did.

## Fix

The former leader repeats its request until it sees the commit. Each request makes the new leader replicate to removed members for one more
election timeout. Keeping every removed member until it has caught up would let a slow one pace writes after its removal.
