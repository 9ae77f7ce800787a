# Below claim level LOG, the loss of a durable but unacknowledged entry is answered "correct"

- State: open
- Found by: a review of the read-back rules
- Test: `ReadBackBelowLogTest.lossOfAnUnacknowledgedDurableEntryIsCorrectBecauseOfOpenBug`

## Symptom

A follower reports an entry as durable, crashes before it acknowledges the entry, and recovers without it.
Level `LOG` answers that its data is incorrect. For the same trace, the levels from `STATE_MACHINE` to `MESSAGES` answer "correct", although they cannot decide it.

## Cause

Only level `LOG` reads durability notices. `ReadBackRules` bounds a history's end by what the node acknowledged, or applied as a leader, and this entry is neither.

## Fix

None yet. At those levels, the trace equals that of a correct library that crashed before its sync, so the answer can be "unknown" but not "incorrect". Level `LOG` finds the loss.
