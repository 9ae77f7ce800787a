# A power loss undid `setLength` but kept a later rename, which ext4 cannot do

- State: fixed
- Found by: an independent model tester
- Test: `DiskModelTest.extensionIsAJournalEntry`

## Symptom

A library that extends a segment with `setLength`, renames it and syncs the directory got `cannot-restart` under `linux`. The finding listed a write of one byte that the library never made.

## Cause

An extension, also that of `FileChannel.map`, was recorded as a write of the last byte.

## Fix

An extension is a `truncate` call and a journal entry, as `ftruncate` is. A stored fault that names it as `call: write` must name `call: truncate`, and later writes to that file have lower occurrence numbers.
