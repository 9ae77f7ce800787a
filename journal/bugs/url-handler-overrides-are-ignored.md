# A URL handler's `parseURL` and `getDefaultPort` were ignored

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.nodeSeesRegistrationsAsItsOwnJvmWould`

## Symptom

A workload whose handler overrides either got `node-failed`. It passes with 0.3.0.

## Cause

[The dispatcher](second-loader-repeats-jvm-registration.md) forwarded only `openConnection`.

## Fix

It also forwards parsing, formatting, comparison and the default port.
