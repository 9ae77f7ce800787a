# Two requirements of the rules are stated on no page

- State: fixed
- Found by: an independent model tester
- Test: `RuleTest`

## Symptom

A recovery with its durable term and vote, but with an entry of a later term, got `wrong-recovered-vote`. The text of the rule did not say why.

## Cause

A shortening of the manual had deleted that requirement, and the one that a restarted leader may not resume its term.

## Fix

The texts of both rules state them.
