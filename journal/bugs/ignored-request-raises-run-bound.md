# A worker took an ignored request for a recorded one

- State: fixed
- Found by: an independent model tester
- Test: `ExchangeDeliveryTest.failsRepeatedRequestThatAnotherCoordinatorRecorded`

## Symptom

After a 202, a load balancer can send the repeated request to another coordinator. The ledger ignored that copy, and its response was an empty 200.
The test shows that response. The loss follows from the code, and was not observed: the worker raised the bound on its task's runs,
although the first response may have cancelled the task. The repetition would not make those further runs, so their violations could be lost.

## Cause

Until 202 answers existed, no worker waited for the response to a sequence number that the ledger had seen.

## Fix

The response says `ignored`, and the client treats it as a lost response: the worker changes nothing, and sends a new request.
