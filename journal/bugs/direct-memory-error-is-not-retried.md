# A run that exhausts a worker's direct memory is an error at once

- State: fixed
- Found by: an independent model tester
- Test: `WorkerMemoryIT`

## Symptom

A correct library with large direct buffers got errors on a small worker, although a large one was in contact.

## Cause

A worker relies on `-XX:+ExitOnOutOfMemoryError`, which ignores an error that Java code throws.

## Fix

Under that option, any `OutOfMemoryError` of a run ends the JVM, so the task is repeated as after an exhausted heap. A run that always throws one costs those attempts before it is an error.
