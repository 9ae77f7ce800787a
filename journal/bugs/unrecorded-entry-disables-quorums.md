# Quorums went unchecked after an entry that no node recorded

- State: fixed
- Found by: a code review
- Test: `HiddenEntryTest`

## Symptom

Every node drops the append of one entry. A later commit or election without a quorum passes.

## Cause

The entry may be a configuration, so the voters of all later entries were unknown, and the rules skipped them.

## Fix

With `on_append`, a node's claim gives the voters. Otherwise the last known voters count. After one unknown entry, a quorum that
no single change explains is a violation. Any other shortfall is inconclusive, unless the next known configuration supports it.
The cost: a good trace that hides a whole voter change can be inconclusive.
