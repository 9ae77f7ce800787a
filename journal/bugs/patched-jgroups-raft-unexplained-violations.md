# Five violations on a patched jgroups-raft are unexplained

- State: open
- Found by: [a campaign](../older-releases-and-hidden-bugs.md#the-patched-jgroups-raft)
- Test: none, because the seeds are lost

## Symptom

A build with partial fixes for the known bugs had one lost write and four stalls. Any of them could be a false alarm.

## Cause

Unknown for the lost write. A more complete repair had no safety violation and eight stalls in 3,217 runs. In the four that were traced,
`MERGE3` had stopped (J32). The [trace](../findings-read-sofajraft-jgroups.md) does not show whether JGroups or the adapter caused that.

## Fix

None. Reproducing J32 without the simulator would decide the stalls.
