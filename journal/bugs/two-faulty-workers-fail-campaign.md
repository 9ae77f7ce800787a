# Two workers whose executors are killed turn good runs into errors

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.blamesNoRunForFaultyWorkersWhileHealthyOneIsBusy`, `failsNoMergeOnFaultyWorkersWhileHealthyOneIsInContact`, `boundsAttemptsOfRunThatEndsEveryExecutor`

## Symptom

Two of three machines were short of memory. Tasks alternated between them until their runs were errors, and the healthy worker never got them.

## Cause

A task avoided only the last worker on which it had failed. Faulty workers are nearly always free.

## Fix

The ledger counts each worker's failures in each campaign, and halves the count at each result. The attempt that can make a run an error, or fail a merge, goes only to a worker with the lowest count.
Among those, it waits for the one that delivered the newest result. Workers with a stalled task or a reported fault are left out, so that it never waits for a frozen machine.

A failure on a worker that has completed no task of the campaign decides nothing while another worker has not failed. That holds up to the tenth attempt, so that one run cannot end every executor.
So eight faulty workers in a row can still make an error, but only while no worker without a failure has delivered the newest result.
A run that does end its JVM may wait for a busy worker, and may cost seven more attempts in a campaign without results.
