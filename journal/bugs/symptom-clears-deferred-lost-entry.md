# Another bug's finding clears a probe's deferred lost entry

- State: fixed
- Found by: a code review
- Test: `SearchLimitsIT.violationOfAnotherCrashClearsNoDeferredViolation`

## Symptom

A probe shows a lost entry that the whole cluster does not lose after the same crash. That makes the campaign inconclusive, unless
any finding has the same symptom, even a muted one of another bug.

The test uses constructed results; no library is known to show it.

## Cause

`DeferredViolations` matches a deferred violation by its symptom. Its cause is unknown, because attribution needs a run of the
cluster that violates.

## Fix

Only a repeated violation with the same symptom and the same crash context clears a deferred one. The search omits a probe's violation by that same key.

One bug has many contexts, so a campaign whose only finding is muted can be inconclusive.
