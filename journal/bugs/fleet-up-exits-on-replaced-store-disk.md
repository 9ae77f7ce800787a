# `fleet up` exited when one store member had an empty disk

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `ProcessSupervisorTest.restartsChildThatExitsOnceBeforeItIsReady`

## Symptom

`error: etcd-1 exited with status 1`, and every process was stopped.

## Cause

The supervisor restarted children only after the fleet was ready.

## Fix

It restarts a child up to three times during the start, also for `cluster up`. A child that cannot start is reported about six seconds later.
