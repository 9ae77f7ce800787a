# A finding that depends on an environment variable does not replay without it

- State: open
- Found by: an independent model tester
- Test: `known-bugs/environment-variable-breaks-replay/repro`

## Symptom

A workload skips its sync if a variable is set. Its finding does not replay in a shell without that variable.
After an unrelated change of the jar, the replay passes, and a baseline calls the finding `fixed`.

## Cause

`System.getenv` is neither redirected nor recorded.

## Fix

None was tried. An empty environment would silently check another configuration than the user's, and so hide this very bug.
An escape would refuse each library that reads a harmless variable. The fix is to record the values that a run has read in its finding,
which changes that format, and must keep secrets out of it.
