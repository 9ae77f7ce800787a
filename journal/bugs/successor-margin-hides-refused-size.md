# A leader that wrongly refuses a size near an undeclared limit passes

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsRefusedSizeBelowAnotherLimit`

## Symptom

The mutant `pending-byte-count-leaks` gets `pass` for a refused `write_sized` of 3 MiB if it also has an undeclared command limit
of 4 MiB and `retained_entries: 10000`. The verdict should be `no-progress`, as it is with a limit of 8 MiB, or at least inconclusive.

## Cause

`LargeCommandCheck` offers the successor 128 bytes more for each retained entry, and never the size that the leader refused.
Here the sum exceeds 4 MiB, so the successor refuses it too, and the check takes the first refusal for a size limit.

This is a regression from the fix of [a false alarm](only-voter-quota-with-large-values-false-alarm.md), which added the margin.

## Fix

The target declares the size that an idle leader always accepts, with `getAcceptedCommandBytes`. A lasting refusal of such a size is a stall.
The successor, its margin and the compaction before it are deleted. They inferred a promise from a comparison, and needed four fixes.

The bundled adapter declares the limit of the build under test. So the two legal variants that refuse large commands now state their limit in the
library's constant. A target that declares nothing is not checked, and the report says so.
