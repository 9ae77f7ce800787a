# `DeclaredStore` lost flushed calls after a failed sync

- State: fixed
- Found by: an independent model tester of the adapters
- Test: `DeclaredStoreTest.keepsACallThatIsFlushedAfterAFailure`

## Symptom

A correct library over a native store got `durable-entry-lost`.

## Cause

A failed sync left a record that was readable but never reached the disk, and recovery stops at the first damaged record. A failed write left a torn one.

## Fix

The journal keeps its writes after a failed sync, and the next record overwrites a torn one. The SOFAJRaft adapter's own workaround is gone.
Rewriting the journal at each start was rejected: under `torn` it exposes flushed calls to garbage.
