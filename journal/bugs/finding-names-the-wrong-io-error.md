# A finding names an I/O error that is not its cause

- State: fixed
- Found by: [an audit](../audit-of-the-checker.md#what-still-breaks)
- Test: `ErrorTrialsTest.errorThatNoTrialHasTestedIsNotNamed`, `ErrorTrialsTest.fifthOfSixErrorsIsNamed`

## Symptom

Of 12 sampled `mishandled-error` findings of Ratis, 7 named an I/O error that is not the cause. Four of those said that no trial confirms the suspicion, and three did not.
The violations were real.

## Cause

The trials omit an error, which shifts the run. A replay that never reached the window counted as a pass, and the last error got the blame.
After an incarnation's fourth error, no replay omitted only the blamed one.

## Fix

A bisection finds the error, so one replay omits exactly that one. The cause then depends on that replay:

| The replay | The finding |
|---|---|
| Could not shift, since the node sent nothing before the window | Names the error |
| Makes the window's call again, with the same path and bytes, and recovers from a crash there | Names the error. On a file of another role, or for a message, its title is `Cause unknown` |
| Never makes that call | Has the window's signature with `, after an I/O error`, and an unknown cause |

The suffix keeps a known window from hiding a mishandled error. An error in a recovery is blamed only if the recovery passes without any. A stall's summary calls its mechanism an observation.

An earlier attempt only ran error-free replays with other seeds. A rare window shows in none of them.
