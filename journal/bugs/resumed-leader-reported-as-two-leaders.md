# A node that leads its term again after a restart gets `two-leaders`

- State: not a bug
- Found by: an independent model tester
- Test: `RuleTest`

## Symptom

A leader restarted with its whole log, got the same votes again, and continued in its term.

## Cause

The rule is deliberate. Responses are matched by term, so those to the earlier incarnation would count for the later one.

## Fix

None. The rules state the requirement.
