# An embedded leader with a blocked state machine kept leading

- State: fixed
- Found by: a code review
- Test: `BacklogTest.leaderWithBlockedStateMachineTransfersLeadership`

## Symptom

The group answered no request, although a majority was healthy.

## Cause

Heartbeats do not depend on the state machine.

## Fix

After ten election timeouts without a finished command or query, the leader transfers its leadership to a random confirmed voter.
A command that takes that long on every node moves the leadership once in each such period.

The first fix counted whole batches, so a slow state machine lost the leadership although each command returned
(`BacklogTest.leaderWithSlowStateMachineKeepsLeadership`).

[One rule](../stalled-leaders.md) has since replaced this one.
