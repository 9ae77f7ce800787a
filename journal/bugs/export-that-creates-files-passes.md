# An export that creates files in a node's directory passes

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.reportsExportThatCreatesAFile`

## Symptom

An export that left an empty file or a directory passed, although it would fail on a read-only mount.

## Cause

Only writes, truncations, renames and deletions counted as changes.

## Fix

Creations and links count too. An export may create an empty file that it locks, since a power loss can take a node's lock file.

## Failed attempts

Recognizing a lock file by its name blamed a correct export for `export.lck`.
