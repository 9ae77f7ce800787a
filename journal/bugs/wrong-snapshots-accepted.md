# A snapshot with the data of another index, or a wrong term, passed

- State: fixed
- Found by: an independent model tester
- Test: `SnapshotContentTest`

## Symptom

An install of index 3 restored the state of index 1. A snapshot carried the current term in place of that of its entry.

## Cause

A restore needed only some saved state. A saved entry was compared only with the last one, by ancestry, which may be unknown.

## Fix

A restored state behind the adopted snapshot must be that of another snapshot of the node. Requiring the latest one would reject a
restore that a second install overtakes. The terms of saved entries must rise with their indexes.
