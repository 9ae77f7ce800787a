# `replay --print-scenario` exited with 0 after a write error

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.printScenarioFailsOnAWriteError`

## Symptom

With standard output on a full disk, the scenario was not written and the status was 0.

## Cause

`System.out` records a write error and does not throw it.

## Fix

The command checks the stream, and exits with 3. Commands whose status is a verdict keep it, because it holds without their output.
