# Below claim level LOG, the loss of a leader's own empty entry is answered "correct"

- State: open
- Found by: [a comparison of the claim levels](../claim-level-agreement.md) on generated runs
- Test: `ReadBackBelowLogTest.lossOfALeadersOwnEmptyEntryIsCorrectBecauseOfOpenBug`

## Symptom

In the middle of its term, a leader adds an entry without a command or voters, for example to confirm a restarted node. A node takes it for durable, and loses it.
`LOG` answers that the data is incorrect. A lower level answers "correct", unless a decoded message carried the entry. No command and no voter change is lost.

## Cause

No request precedes such an entry, so the trace equals that of a library that had nothing to lose. The same holds for an install that a library reports before it has restored it.

## Fix

None can tell the two cases apart. `ReadBackBelowLogTest.onlyClaimsOfLevelLogShowTheLossOfAnEmptyEntry` has two traces that differ only in `EntryAppended` and `LogDurable`, which no lower level reports.
For one recovered state, `LOG` answers "correct" in one and "incorrect" in the other. The disk is no evidence either, since a notice can precede the write.

So only "unknown" for every recovery of a leader, and of every node with an input below `MESSAGES`, would cover it. That was tried, and left out because it gives up nearly every decided answer below `MESSAGES`.
The table counts the answers "correct" for the data of the good library's 1,983 recoveries in `examples/retained-voter.yaml`, with seed 1.

| Level | Now | With that rule |
|---|---|---|
| `MESSAGES` | 1,304 | 956, and none of a leader |
| `VOTERS` | 1,040 | 36 |
| `LEADERS` | 984 | 36 |
| `STATE_MACHINE` | 536 | 36 |

A sweep answers "unknown" if a process kill at the same call keeps the entry. That leaves a notice that precedes the write, and the answers in the text of a violation.
