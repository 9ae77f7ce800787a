# A stop on a damaged disk that 0.3.0 recorded is a violation

- State: open
- Found by: an independent model tester
- Test: `known-bugs/damage-stop-of-earlier-release-is-violation/repro`

## Symptom

A server of 0.3.0 or earlier stops on a damaged file. `validate` reports `cannot-restart`.

## Cause

Those releases record the kind `stopped` without an injected fault, as they do for a bug in a recovery.

## Fix

None. Only the free text of `reason` differs, which the model cannot interpret for every library. Leaving every such stop
undecided would end the reports of real failures to restart.
