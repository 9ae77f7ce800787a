# A worker could execute tasks with the jars of another build

- State: fixed
- Found by: a code review
- Test: `FleetTest.executesNoTaskWithJarsOfAnotherBuild`

## Symptom

After an upgrade in place, a running worker delivered results of the new build under the id of the old one.

## Cause

The worker computed its build id once, but each new executor JVM loads the jars again.

## Fix

Each executor reports its build id. One that differs from the first is a fault of the worker, whose message asks for a restart.
