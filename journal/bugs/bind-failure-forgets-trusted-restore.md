# `--restored --trust-disk` saves nothing if the port cannot be bound

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

In a full restore from volume snapshots, a former only voter exited because its port was in use. After a plain start it led alone with old data.

## Cause

The [earlier fix](bind-failure-forgets-restored-mode.md) saved `--restored` only without `--trust-disk`.

## Fix

The option is always saved. A trusted start clears it once the node is confirmed.
