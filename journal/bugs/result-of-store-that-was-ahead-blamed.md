# A correct service with several stores got a wrong result after a restart

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadDriverTest.resultIsIgnoredIfAStoreAlreadyIncludedTheCommand`

## Symptom

`service-stores` of `benchmarks/workload-bugs` violated `wrong-workload-result` in its second run.

## Cause

A store that is ahead skips a command, so it cannot compute the result. The check ignored a result only if a store was still ahead after the command.
It compared that of the last skipped command, after which all stores are at one index.

## Fix

The driver drops the result if a store was ahead before the command. No client waits for it: clients get the replay's results.
