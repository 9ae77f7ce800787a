# Node names in paths turned one finding into five

- State: fixed
- Found by: a trial of the release with a library that keeps its files in `node-A/`
- Test: `AttributorTest.signatureOmitsTheNodeNameInAPath`, `SignaturesTest`, `TargetVerifierIT.rejectsFileRolesThatDifferBetweenNodes`

## Symptom

One missing directory sync had a signature for each node. `verify-target` passed.

## Cause

A signature contains a file role, and the default role removes only digits and UUIDs.

## Fix

A signature replaces the node names A to M in a role, in either case, with `NODE`. Changing the default role was rejected: stored
findings address their faults by role and occurrence, and would no longer replay.

A finding file with an earlier signature gets the current one when it is read, so baselines match. A mute is also compared with the signature and id
that each node had. A stored mute by id no longer matches if its signature names two different nodes; the finding then fails the campaign.

No rule can recognize every name. `verify-target` fails if each node has a role of its own, and names `getFileRole`.
