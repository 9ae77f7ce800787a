# A leader that wrongly refuses a size near an undeclared limit passes

- State: open
- Found by: an independent model tester
- Test: `known-bugs/successor-margin-hides-refused-size/repro`

## Symptom

The mutant `pending-byte-count-leaks` gets `pass` for a refused `write_sized` of 3 MiB if it also has an undeclared command limit
of 4 MiB and `retained_entries: 10000`. The verdict should be `no-progress`, as it is with a limit of 8 MiB, or at least inconclusive.

## Cause

`LargeCommandCheck` offers the successor 128 bytes more for each retained entry, and never the size that the leader refused.
Here the sum exceeds 4 MiB, so the successor refuses it too, and the check takes the first refusal for a size limit.

This is a regression from the fix of [a false alarm](only-voter-quota-with-large-values-false-alarm.md), which added the margin.

## Fix

None; the test is expected to fail. The margin is kept because without it the shipped legal variant `legal/retained-log-quota`
gets that false alarm. A margin of one small command was tried there and was not enough.

The offered size is capped at the declared `maxCommandBytes`, so the bug needs a limit that the adapter does not declare.

Not tried: offering the successor the original size as well, and making the run inconclusive if it accepts only that size.
