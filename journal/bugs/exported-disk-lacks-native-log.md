# `--disk-output` did not say that a native store has no files

- State: fixed
- Found by: an independent model tester who compared the code with its dependencies' documents
- Test: `ReplayOutputIT.exportSaysThatNativeStoreHasNoFiles`

## Symptom

SOFAJRaft opened an empty log from an exported disk.

## Cause

A `DeclaredStore` keeps only a journal of calls on the simulated disk.

## Fix

The command says, for each such node, that the library cannot open the export. Writing the store's own files would need a new method in every adapter.

The tester's script accepts only a refusal with status 2. That would also withhold the snapshots and metadata, which the library
can open.
