# A coordinator dropped the notice that a run is overdue

- State: fixed
- Found by: an independent model tester
- Test: `ExchangeDeliveryTest.reportsOverdueRetryToWorkerThatWaitsForAnotherTask`

## Symptom

A run hung after the time limit, and again on a second worker with several threads. That worker learned that the run was overdue
only from a cycle that outlasted its request's wait of 100 ms. So a fast ledger could keep the verdict waiting well beyond 75 s.
The test shows the lost notice. With two real workers on an overloaded machine the bug cost no time, presumably because its cycles were slow.

## Cause

A worker with a free thread lets its request wait for a task. The coordinator kept such a request unless its response had leases, stopped tasks or
cancelled tasks, and answered it from a later cycle, which does not record it again. That dropped `overdueTasks`. A first attempt hid the
bug, because it is also told to stop. The ledger's tests bypass the coordinator.

## Fix

`Exchange.Response.isReplaceable`, next to the fields, says whether a response holds any decision of the ledger. One that does is sent at once.
