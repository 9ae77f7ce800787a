# A volume snapshot of a former only voter leads alone

- State: open
- Found by: an independent model tester
- Test: `known-bugs/undetected-copy-of-only-voter-leads-alone/repro`

## Symptom

A former only voter is restored without `--restored`, leads alone, and lacks acknowledged writes.
It takes a volume snapshot, a copy from before the first start on 0.4.0, or the embedded library.

## Cause

Such a directory has no marker, or one that still matches.

## Fix

None exists while an only voter restarts without an operator. After a snapshot of its machine's disks, every input of the node
equals that of a history in which it crashed at that moment and the group never grew. In that history it must lead.

The position saved with the trace could reveal some of these rollbacks. It is not used for that: the trace is optional, is on the same
volume by default, and a reused `--trace-output` would make every node of a new cluster lost.
