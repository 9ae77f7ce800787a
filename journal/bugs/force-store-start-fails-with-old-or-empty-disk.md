# etcd found no quorum from old or empty disks

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

Two members could not be forced to start if one had an old or empty disk. Three backups that were taken one at a time did not start either.

## Cause

An etcd member got a new id at each restart, so disks of different times rejected each other. Rejoining needed the quorum that was missing.

## Fix

etcd keeps no data across a start. Members without a quorum form a new cluster, whose token they exchange through the names in their member lists.
A running member that has no quorum restarts. With an empty etcd Patroni would run `initdb` on an empty member, so `check-bootstrap` allows that only if all three are empty.

A static cluster with the original ids was rejected: a paused third member would return with the same ids and another log.
The costs are that the first start needs all three members, and that a restart of two etcd members causes an election.
