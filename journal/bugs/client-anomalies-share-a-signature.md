# Violations of linearizability with one sub-case shared a signature

- State: fixed
- Found by: a review of the signatures of planted bugs
- Test: `ClientLevelTest.laterReadsTellBugsWithOneSubCaseApart`

## Symptom

A mute of a stale read also hid a lost write, and the merge gate called the second bug pre-existing.

## Cause

The signature was the rule's sub-case alone.

## Fix

It says what [later reads](../client-histories.md#attribution) found. Two bugs that clients cannot tell apart still share a finding.
