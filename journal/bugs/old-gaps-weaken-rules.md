# A gap weakened several rules until the next restart

- State: fixed
- Found by: a code review
- Test: `RuleInvarianceTest.keepsTheVerdictWithADistantGap`

## Symptom

With one early event dropped, 11 of the violating traces of `RuleTest` passed or were inconclusive.

## Cause

A gap was taken to hide a message of any later leader, and any truncation or install, for the rest of the incarnation.

## Fix

A gap expires when the node commits an entry that a leader created after receiving the node's later acknowledgement. Every later
leader holds that entry, so none existed during the gap. The model keeps one message id for each round trip. A gap of any age can
still hide a client's call, a vote request, or the capture of an old state.
