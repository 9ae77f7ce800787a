# Without `step`, the end of a file excused a commit that no leader made

- State: fixed
- Found by: an independent model tester
- Test: `LeadershipEndTest.passesNoCommitInATermWithoutALeader`, `LeadershipEndTest.acceptsACommitPastTheLeadersFileOnlyIfAMessageCanCarryIt`

## Symptom

A leader steps down, campaigns, and commits an entry that only it holds. The trace passes. So does a follower that commits or
appends more than a leader whose file ends while it leads.

## Cause

Any node could have led and committed after the end of its file, whether or not a message from there arrived.

## Fix

If no gap and no receipt can bring news from past the end of a file, the trace is inconclusive. That check costs three more reads
of a trace that relies on an unrecorded commit. While any node has an unexpired gap, such a commit [still passes](unfillable-gap-passes.md).

A first attempt reported a violation, and `LegalBehaviourTest` failed. No rule requires a message before a follower's commit, so a
longer file of the leader explains the trace if the recorder omits heartbeats.
