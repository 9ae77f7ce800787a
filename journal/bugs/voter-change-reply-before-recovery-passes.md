# A reply to a voter change during recovery passed

- State: fixed
- Found by: an independent model tester
- Test: `ClientReplyTest.rejectsAReplyToAChangeDuringRecovery`

## Symptom

`voter_change_acknowledged` before `recovered` raised nothing.

## Cause

That event lacked the check of the other replies.

## Fix

It has the check. A snapshot chunk and a heartbeat response promise no entry and no vote, and stay legal.
