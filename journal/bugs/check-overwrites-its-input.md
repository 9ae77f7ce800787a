# `check` overwrote the finding file that it was given

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.keepsAnEditedInputThatANewFindingReplaces`

## Symptom

An edit of `OUTPUT/findings/ID.yaml` was lost when that file was checked.

## Cause

The input was exempt from the move to `previous/`, and the new finding had the same name.

## Fix

`previous/` gets a copy of the input. A file with other content moves to `replaced-*` before a report takes its name.
