# A kill inside the destruction of SOFAJRaft's log passed

- State: fixed
- Found by: a prototype of the emulation, confirmed on the real engine
- Test: `ShippedFindingsIT.showsTheViolationThatItsCommentExpects`, with `sofajraft-s32-kill-during-log-reset.yaml`

## Symptom

No campaign reported that a node cannot restart after a kill in `RocksDBLogStorage.reset`.

## Cause

The adapter replaced that method, and declared the destruction as one atomic call.

## Fix

The library's own log runs on [the emulation of RocksDB](../rocksdb-emulation.md), where each deletion is a crash point.
