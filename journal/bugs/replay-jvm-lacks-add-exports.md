# With `--add-exports`, every finding was lost as "did not replay"

- State: fixed
- Found by: an independent model tester
- Test: `ReplayJvmOptionsIT`

## Symptom

A workload that needs `--add-exports` in `JAVA_OPTS` got violating runs, but no finding and status 3.

## Cause

The JVM that confirms a finding inherited only `--add-opens` and the system properties.

## Fix

It also inherits `--add-exports`, `--enable-preview` and the JDK's incubator modules. No test covers `--enable-preview`.
