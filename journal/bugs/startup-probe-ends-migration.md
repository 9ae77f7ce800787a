# The Kubernetes startup probe could end a long migration

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: none; `.ci/containers` validates the manifest

## Symptom

Not seen on a cluster. Migrating 200,000 stored runs took 55 s, and the probe killed the pod after 120 s.

## Cause

The port opens only after the migration, which is one transaction.

## Fix

The probe allows a day. A coordinator that cannot reach its ledger still exits after 40 s.
