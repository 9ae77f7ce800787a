# A worker charged a task's CPU time to whichever task finished next

- State: fixed
- Found by: an independent model tester
- Test: `CpuAccountsTest`

## Symptom

Beside a campaign of short tasks, one with a long task had `cpu_seconds` 0.2 and `run_cpu_seconds` 4.0. The other team was charged for it.

## Cause

A finishing task reported the executor's CPU time since any task had last finished.

## Fix

At each start and finish, `CpuAccounts` divides the CPU time since the previous one equally among the running tasks.
The share is an estimate: a task that waits for a transfer gets as much as one that computes.
