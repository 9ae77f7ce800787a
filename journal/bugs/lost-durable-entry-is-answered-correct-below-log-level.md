# Below claim level LOG, the loss of a durable but unacknowledged entry is answered "correct"

- State: fixed
- Found by: a review of the read-back rules
- Test: `ReadBackBelowLogTest.lossOfAnUnacknowledgedDurableEntryIsUnknown`, `ClaimLevelAgreementIT`

## Symptom

A follower reports an entry as durable, crashes before it acknowledges the entry, and recovers without it.
Level `LOG` answers that its data is incorrect. For the same trace, the levels from `STATE_MACHINE` to `MESSAGES` answered "correct", although they cannot decide it.
Below `MESSAGES` that was so for acknowledged entries too. [The comparison of the levels](../claim-level-agreement.md) has the counts.

## Cause

Only level `LOG` reads durability notices. `ReadBackRules` compared a history's end with lower bounds alone, and took the lack of a broken bound for a correct answer.

A sweep had the same mistake three more times: its row ignored an unknown answer after a second crash, that of every group of a host but the last, and the loss of an install.

## Fix

The model keeps an upper bound on what each node can have appended, `LogBound`, and answers "correct" only for a history that reaches it.
A row of a sweep combines the answers of all its recoveries. It is unknown if a power loss loses an install or an entry that a kill at the same call keeps.

Taking every received chunk for a possible install was rejected: each old history of the deciding case would have been unknown.
A first version numbered the commands by their hashes, and so missed the loss of the second of two equal commands.

The loss of [a leader's own empty entry](lost-empty-entry-is-answered-correct-below-log-level.md) remains.
