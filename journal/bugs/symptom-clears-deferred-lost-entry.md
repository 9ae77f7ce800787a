# Another bug's finding clears a probe's deferred lost entry

- State: open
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

None yet. Matching by crash context would separate the two bugs, but could keep a campaign with one muted bug inconclusive, since
one bug has many contexts. That was not tried.
