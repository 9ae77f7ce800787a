# A finding names an I/O error that is not its cause

- State: open
- Found by: [an audit](../audit-of-the-checker.md#what-still-breaks)
- Test: none; the sampled findings need a night's configuration, and none has been reduced to a test

## Symptom

Of 12 sampled `mishandled-error` findings of Ratis, 7 name an I/O error that is not the cause. Four of those say that no trial confirms the suspicion, and three do not.
The violations are real.

## Cause

The trials omit an error, which shifts the run. Its window then rarely recurs, and the last error gets the blame.

## Fix

None yet. Leaving the file out of an unconfirmed signature would hide a new bug behind an old one, and would not help with the three.
