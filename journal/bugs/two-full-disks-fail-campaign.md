# Two workers with full disks failed a campaign

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.keepsTaskForHealthyWorker`, `FleetTest.keepsTaskThatWorkerCannotSave`

## Symptom

Tasks became errors, or a merge failed, although healthy workers were in contact.

## Cause

A worker that could not save the jars reported a failure of the task. Two such workers were always free, and used its three
attempts.

## Fix

A failure names its cause, and only the task's own failures count. The task then waits for a worker that has had no fault since
the campaign's last result. If every worker has had one, they keep trying, the page names the fault, and `check` exits with 3
after `--contact-timeout`. Without that last rule, a fleet of full disks would make `check` wait for ever.
