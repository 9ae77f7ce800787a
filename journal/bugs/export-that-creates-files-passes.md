# An export that creates files in a node's directory passes

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.reportsExportThatCreatesAFile`

## Symptom

An export that left an empty file or a directory passed, although it would fail on a read-only mount.

## Cause

Only writes, truncations, renames and deletions counted as changes.

## Fix

Creations and links count too. An export may create an empty file whose name ends in the word `lock`, since a power loss can take a node's lock file.
