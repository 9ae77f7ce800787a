# JUnit's `checkCampaign` made no run in a JVM with a `-D` option

- State: fixed
- Found by: an independent model tester
- Test: `CrashpointTest`, whose JVM has such an option

## Symptom

Every campaign was undecided, because "check and a worker differ in the system properties". There was no worker.

## Cause

The [comparison of properties](worker-only-property-hides-bug.md) also runs locally, and the extension declared none.

## Fix

It declares those of its JVM, as `check` does.
