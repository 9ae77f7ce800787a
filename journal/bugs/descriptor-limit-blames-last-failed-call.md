# Under a resource limit, a finding blamed the recovery's last failed call

- State: fixed
- Found by: an independent model tester
- Test: `AttributorTest.ofTheErrorsOfALimitTheCausalOneIsNamed`

## Symptom

A recovery mishandled one failed open and ignored a harmless later one, which the finding named.

## Cause

Only injected errors were listed for the trials, and the trials stopped at the fourth error.

## Fix

The first 64 errors of a limit in each incarnation are listed too, and a bisection continues beyond the fourth.
