# A recovery with applied voters and a volatile commit index was rejected

- State: fixed
- Found by: an independent model tester
- Test: `ConfigurationOnApplyTest.acceptsRecoveredVotersAheadOfTheCommitIndex`, the case `term-behind-log` of `RuleTest`

## Symptom

With `on_apply`, the node's next message gave `wrong-voters`. The report also objected to `term-behind-log`.

## Cause

The recovered commit index was the only upper bound of the voters.

## Fix

The recovered state and voters raise that bound. `term-behind-log` stays, and is documented: a node that recovers a voter change
of term 2 with term 1 can win term 2 with the new voter, as its second leader.

The tester's script expects that recovery to pass, and is wrong in this half.
