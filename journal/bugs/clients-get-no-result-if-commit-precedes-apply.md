# No client gets a result if a library acknowledges before it applies

- State: fixed
- Found by: an independent model tester
- Test: `ClientResultIT.deliversResultsOfCommandsThatAreAcknowledgedBeforeTheirApply`

## Symptom

On such a library, `handleResult` was never called, so a faulty service passed. The coverage table did not show that.

## Cause

A reply was dropped if the replay had no result for its index yet. A query was dropped if its node's state was behind the acknowledged index.

## Fix

Both now wait for that index. The coverage row `workload-client-result` counts the results that a client received.
