# Without `step`, a commit after `stepped_down` needed no quorum

- State: fixed
- Found by: an independent model tester
- Test: `LeadershipEndTest`

## Symptom

A leader steps down, then commits and acknowledges a write that no peer holds. The trace passes, also with its head rotated away.
So does an entry that a follower invents.

## Cause

Without an order, every commit and append of a node that did not lead was adopted, as a leader's event may be hidden.

## Fix

The recorded end of a leadership bounds that term's log and commit index. An append past it is rejected, and so is a commit that
no leader up to the node's highest term made. An entry of a term without a leader or a message is inconclusive. For a leader whose
file ends while it leads, see [leaderless-term-excuses-commit](leaderless-term-excuses-commit.md).
