# A workload that uses `DriverManager` does not replay

- State: fixed
- Found by: a code review
- Test: `WorkloadIT.passesWorkloadThatFindsDriverThroughDriverManager`

## Symptom

A connection to an in-memory SQLite database makes the run "not deterministic", also with 0.3.0. Calling the driver directly works.

## Cause

`DriverManager` discovers drivers once in a JVM, through one class loader, and gives a caller only those of the caller's loader. The nodes
and the reference instance have different loaders, so a first lookup got "No suitable driver". That lookup initializes the driver's class in the
caller's loader as a side effect, so the replay succeeded. The same cause could give a false `wrong-workload-state`.

## Fix

The first lookup from each loader discovers that loader's drivers, outside the run. A call from one of `unmodifiedClasses` is not rewritten.

Discovery at load time was rejected: an escape in the initializer of an unused driver would fail every run.
