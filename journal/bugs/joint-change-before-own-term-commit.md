# A joint change before the leader's first commit was reported as unsafe

- State: fixed
- Found by: a code review
- Test: `ModelSearchTest.keepsThePromisesWithAJointChangeBeforeTheFirstCommit`

## Symptom

A library that always uses joint consensus got `no-commit-in-own-term`.

## Cause

The guard of single-server changes applied to all changes.

## Fix

A joint entry is exempt, as its commit includes a majority of the current voters. A search of two leaders that remove different
voters of four found no broken promise in 146,613 states (3 terms, 9 steps). It finds one without the membership rule.
