# An unsaved voter change passed if the group ever had those voters

- State: fixed
- Found by: an independent model tester
- Test: `ClientReplyTest.passesAChangeBackToEarlierVotersOnlyIfItIsSaved`

## Symptom

A leader acknowledged the removal of a voter, lost the entry, and passed.

## Cause

Any saved configuration since the initial one justified the reply.

## Fix

The reply is inconclusive if the node holds that change unsaved, or has acknowledged a newer one. It is no violation, because no
event records the request, and the reply may answer an earlier one. Below claim level `log`, some node must apply those voters.
