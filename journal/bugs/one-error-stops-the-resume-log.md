# After one run with an error, a local campaign saved nothing for its resumption

- State: fixed
- Found by: an independent model tester
- Test: `StoredTasksTest`

## Symptom

An interrupted campaign repeated every run after its first error.

## Cause

The log was sealed at the first task with an error, so that a transient error would not become permanent.

## Fix

Only that task runs again. The later tasks are kept if it gives the same runs, since they may depend on it.
