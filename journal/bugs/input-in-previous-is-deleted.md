# `check` deleted its own baseline or input in `previous/`

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.refusesToReplaceAnInputInPrevious`, `OutputReuseIT.refusesABaselineThatItWouldReplace`

## Symptom

`check --baseline out/previous --output out` replaced its baseline at its start. After a kill, the same command passed on a faulty library.
A finding file or jar in `previous/` that the command named was deleted too.

## Cause

`ReportArchive` protected inputs only in the output directory itself, and did not know the baseline.

## Fix

A campaign that would replace one of its inputs is refused with status 2, before any file changes.
An input that stays, such as `previous/` after an interrupted campaign, is accepted.
