# A task that no worker could execute starved lower priorities

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.servesLowerPriorityDuringBackoffOfCampaignWithRepeatedFault`

## Symptom

One run of a merge check exhausted every heap of 900 MiB. The workers repeated it without end, and the night made no run.

## Cause

A worker's fault uses no attempt, and with no healthy worker the task was leased again at its full priority.

## Fix

Once every worker has had a fault and one has had two, the campaign is served last for 30 s. Serving it last for good would leave it
behind a long campaign after a transient fault.

The retries still take a share of the workers. The campaign has no verdict until a worker can execute the task; `check` names the fault.
