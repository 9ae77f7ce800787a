# A test of the store times out on a busy machine

- State: fixed
- Found by: CI
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The test twice waited three minutes for its campaign's second task, before it had injected any fault.

## Cause

The test was wrong. Its seed gave that task a run with a very large snapshot, so the task took 74 CPU seconds instead of 6.
The wait for progress thus asserted the machine's speed.

## Fix

This campaign has no large sizes. Its faults, assertions and timeout are unchanged.
The other fleet tests' campaigns, of 100 to 2,000 runs, need 0.06 to 0.13 CPU seconds for each run, and are unchanged.
