# Eight workers that fail only in one campaign make a good run an error

- State: open
- Found by: the fix for two faulty workers
- Test: `WorkerFailureTest.blamesRunForWorkersThatFailOnlyInOneCampaignBecauseOfOpenBug`

## Symptom

A campaign has no result and no other running task. Its task fails ten times, and the last eight workers have delivered results of other campaigns.
The run is then an `error` with its seed, although a healthy worker is in contact. The campaign never passes.

## Cause

From the tenth attempt on, a failure counts against the run if its worker has a result of any campaign.

## Fix

None. The ledger receives the same requests as from a run that ends every JVM, and only an attempt on the healthy worker tells the two apart.
Nothing identifies that worker, so a fix must try every worker in turn. One such run would then restart every executor of a shared fleet,
and its verdict would take a cold start for each: by calculation, over three hours for 1,000 workers at 12 s. `boundsAttemptsOfRunThatEndsEveryExecutor` forbids that.
