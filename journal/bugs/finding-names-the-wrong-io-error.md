# A finding names an I/O error that is not its cause

- State: open
- Found by: [an audit](../audit-of-the-checker.md#what-still-breaks)
- Test: `AttributorTest.errorOnAnotherFileOfTheSameRoleIsTestedWithOtherTimings` covers the part that is fixed

## Symptom

Of 12 sampled `mishandled-error` findings of Ratis, 7 name an I/O error that is not the cause. Four of those say that no trial confirms the suspicion, and three do not.
The violations are real.

## Cause

The trials omit an error, which shifts the run. Its window then rarely recurs, and the last error gets the blame.

## Fix

In part. An error on another file of the same role, such as another segment, was blamed without the error-free runs with other seeds. It now gets them.
The effect on Ratis has not been measured, and a window that none of those runs shows still keeps its error.

Leaving the file out of an unconfirmed signature would hide a new bug behind an old one, and would not help with the three.
