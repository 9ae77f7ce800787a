# A message that waited for storage was judged by the node's later state

- State: fixed
- Found by: an independent model tester
- Test: `LegalBehaviourTest`, `ConfigurationOnApplyTest.acceptsAVoteRequestThatWaitedWhileALeaderCommittedAChange`

## Symptom

A late snapshot response, a late vote request, and an install that finished after a second one began were violations.

## Cause

The rules ignored a started install, and what the node received while the message waited.

## Fix

A started install counts as held. A campaign is not judged after a leader's message of its term. An install discards only entries
that the log held.
