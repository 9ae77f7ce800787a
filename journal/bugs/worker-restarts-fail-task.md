# Ten worker crashes turn a task into an error

- State: not a bug
- Found by: an independent model tester
- Test: `WorkerFailureTest.failsTaskThatEndsEveryWorker`, `WorkerFailureTest.countsNoAttemptOfWorkerThatLeaves`

## Symptom

The worker of one task was killed ten times in a row, and the campaign exited with 3.

## Cause

The bound is deliberate. A run that ends its whole machine sends the ledger the same requests as a worker that is killed, and
without a bound it would end every machine in turn.

## Fix

The bound stays, and the manual states it. It counts only leases that expired, not orderly stops or other failures. The result is
an error, never a pass.

The tester's script expects a pass after exactly ten kills. One orderly stop and nine kills pass, which 0.3.0 did not.
