# `File.deleteOnExit` did nothing

- State: fixed
- Found by: an independent model tester
- Test: `ExecutorTasksTest.cleanStopDeletesRegisteredFile`, `HostIndependenceTest.exitDeletesRegisteredFilesInReverseOrder`

## Symptom

A library that erases its log at every shutdown passed.

## Cause

The replacement assumed that a node never exits normally.

## Fix

A clean stop and `System.exit` delete the registered files, in reverse order.
