# A fleet's late tasks have no deadline

- State: open
- Found by: the fix of [short time limits](short-time-limit-has-no-deadline.md)
- Test: `TaskDeadlineTest.lateTasksOfAFleetMissTheDeadlineBecauseOfOpenBug`

## Symptom

A verdict is due two minutes after the limit. On a fleet, it waits for each repeated run of a lost worker, and for each shrinking or confirmation that starts over 100 s after the limit. The verdict is right, but late.

## Cause

`TaskDeadline` exempts these tasks, so that a machine's failure changes no verdict. A worker cannot tell whether its task waited for a lost worker, or only behind other findings.

## Fix

None. The deadline of one process would turn a lost worker's runs into errors, and leave its violations without findings.
For a worker that is lost near the deadline, one of the two promises must yield. A queue of findings without any loss could be cut off, but the ledger would have to tell each task whether the campaign has repeated an attempt. That was not built.
