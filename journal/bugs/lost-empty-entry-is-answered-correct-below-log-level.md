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

None in the model, where only "unknown" for every recovery of a leader, and of every node below `MESSAGES`, would cover it.
A sweep answers "unknown" if a process kill at the same call keeps the entry. That leaves a notice that precedes the write, and the answers in the text of a violation.
