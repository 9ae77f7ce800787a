# On a fleet, `cpu_seconds` omits the compilers, the collector and the merges

- State: fixed
- Found by: an independent model tester
- Test: `CampaignTasksIT.reportsCpuTimeOfExecutors`, `LedgerTest.passesSecondExecutionAndCpuTimeToMerge`

## Symptom

A campaign reported 19 s, while its executor used 37 s.

## Cause

The report added up only the simulation threads.

## Fix

The ledger sums the executors' CPU time of all attempts, and of the search's, and passes both to the merge. The last merge and a killed executor's last attempt are not counted.
