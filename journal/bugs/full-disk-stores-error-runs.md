# A nearly full disk turned runs into stored errors

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.aMachineWithAFaultReturnsOnlyResultsWithoutErrors`

## Symptom

A worker had room for the jars of SOFAJRaft, but not for RocksDB's native library. 16 of 24 runs were stored as errors.

## Cause

The exception became the result of the run, and the class stayed unusable in that JVM.

## Fix

The executor probes its temporary directory before each task, and before it returns a result with errors. Once it has found less
than 128 MiB, such a result is the worker's fault, and the JVM is replaced. Results without errors are still delivered.

The exception's text cannot decide this, since the simulated disk gives the same text. A disk that is full only between two probes
is not noticed.
