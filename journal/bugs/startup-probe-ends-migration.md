# The Kubernetes startup probe could end a long migration

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `ShippedFilesTest.startupProbeCannotEndAMigration`

## Symptom

Not seen on a cluster. Migrating 200,000 stored runs took 55 s, and the probe killed the pod after 120 s.

## Cause

The port opens only after the migration, which is one transaction.

## Fix

The probe first allowed a day. The manifest now runs replicas, which open their port at once and migrate in their first cycle as leader, so it allows five minutes.
