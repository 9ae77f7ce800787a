# A hash collision and a gap gave `wrong-apply`

- State: fixed
- Found by: a code review
- Test: `ClientReplyTest.reportsNoCollisionWithACallInAGap`

## Symptom

One command was refused. Another with its hash was applied, and its call was dropped.

## Cause

Only recorded calls were counted.

## Fix

An acknowledgement with another call id shows a second call. Otherwise the case is inconclusive if a missing call can have reached
the entry's leader, through its own gap or a message of kind `other`. A real refused apply is then inconclusive too.
