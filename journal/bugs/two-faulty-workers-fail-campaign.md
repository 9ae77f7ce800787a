# Two workers whose executors are killed turn good runs into errors

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.blamesNoRunForFaultyWorkersWhileHealthyOneIsBusy`, `failsNoMergeOnFaultyWorkersWhileHealthyOneIsInContact`, `boundsAttemptsOfRunThatEndsEveryExecutor`, `blamesNoRunForFaultyWorkersWhileHealthyOneIsIdle`, `blamesNoRunForWorkersThatBecomeFaulty`

## Symptom

Two of three machines were short of memory. Tasks alternated between them until their runs were errors, and the healthy worker never got them.

## Cause

A task avoided only the last worker on which it had failed. Faulty workers are nearly always free.

## Fix

The ledger counts each worker's failures in each campaign, and halves the count at each result. The attempt that can make a run an error, or fail a merge, goes only to a worker with the lowest count.
Among those, it waits for the one that delivered the newest result. Workers with a stalled task or a reported fault are left out, so that it never waits for a frozen machine.

Without that worker, it prefers those with a result of the campaign, then those that execute one of its tasks, and then those with a result of any campaign.

A failure on a worker that has completed no task of the campaign decides nothing while another worker has not failed.
A first version ended that rule at the tenth attempt, so eight faulty workers in a row still made an error. Now that attempt counts only on a worker that has delivered a result since its last failure.
So one run ends at most ten executors that have done useful work.

[One case remains](workers-that-fail-in-one-campaign-make-errors.md).

## Cost

A run that does end its JVM may wait for a busy worker, and may cost seven more attempts in a campaign without results.
If no worker has any result yet, it is tried on each of them.
