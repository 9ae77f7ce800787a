# A sweep lists damage that the cluster does not inject

- State: fixed
- Found by: an independent model tester of the sweep
- Test: `SecondPassTest.clusterAndRecoveryAloneAgreeUnderTheCorruptModel`

## Symptom

Under `disk.model: corrupt`, a sweep of the correct library reported that 572 of 1,288 recoveries in the cluster differed from the recovery alone. It passed after 27,969 runs.

## Cause

Before the first saved entry, a crash in the cluster damages nothing. The sweep still listed each damage there, and the node alone recovered from a damaged disk.
Each such run repeated an undamaged crash, and the difference disabled the sharing of its second crashes. That only added runs, so the verdict was right.

## Fix

The sweep lists no damage at such a crash point. The same sweep has 2,501 runs, and 0 of 136 recoveries differ.

A restored cluster also damages nothing until it has had a leader. A sweep [still lists damage there](sweep-lists-omitted-damage-after-a-restore.md), with the same effect on its audit and its run count.
