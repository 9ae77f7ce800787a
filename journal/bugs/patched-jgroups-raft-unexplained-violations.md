# Five violations on a patched jgroups-raft are unexplained

- State: not reproducible
- Found by: [a campaign](../older-releases-and-hidden-bugs.md#the-patched-jgroups-raft)
- Test: `MergeTest` for the stalls; none for the lost write, whose seed and build are lost

## Symptom

A build with partial fixes for the known bugs had one lost write and four stalls. Any of them could be a false alarm.

## Cause

Unknown for the lost write. A more complete repair had no safety violation and eight stalls in 3,217 runs. In the four that were traced,
`MERGE3` had stopped (J32). The [trace](../findings-read-sofajraft-jgroups.md) does not show whether JGroups or the adapter caused that.

## Fix

The traced stalls are no false alarm. A copy of the adapter that reported a stopped `MERGE3` showed the cause within 69 runs on the unpatched library.
With views that differ between members, a coordinator receives the merged view in a peer's multicast before the merge leader's request to install it.
That request sends `TMP_VIEW`, which stops `MERGE3`. `GMS.installView` then discards the view as known, so no `VIEW_CHANGE` starts it again.

`MergeTest` shows this on JGroups 5.4.11 with real threads, without the simulator or the adapter, by delaying that one request.

The lost write stays unexplained. Its build had only partial fixes, and 3,217 runs of the more complete repair had none. Neither build was kept,
so deciding it needs a new repair of the library and a long campaign.
