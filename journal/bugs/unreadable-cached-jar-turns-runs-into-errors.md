# One worker's unreadable cached jar turns good runs into errors

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.blamesWorkerForJarThatChangesDuringTask`

## Symptom

A bad sector in a cached jar gave the good library errors and a false violation, also in later campaigns.

## Cause

Runs load classes lazily, from a jar that stays open. The check of the machine looked only at free space.

## Fix

Before a task fails, or returns any run that did not pass, the executor reads the campaign's jars again through descriptors that it keeps open. A failed read or another checksum is a fault of the worker, which replaces the executor. Each such task pays for that read.
