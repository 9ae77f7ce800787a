# A trusted node became lost

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

Voters that were restored from backups of different moments and started with `--restored --trust-disk` elected no leader.

## Cause

A later backup remembers a later start of the other node. Its echo proved the rollback that the operator had already accepted, and
revoked the confirmation.

## Fix

A trusted incarnation raises its stamp above such an echo, and stays confirmed. A missing entry that the current leader saw
acknowledged still makes it lost.
