# A failed start replaced saved findings in `previous/`

- State: fixed
- Found by: an independent model tester
- Test: `OutputReuseIT.refusesAnInputThatAFailedCommandHasReplaced`

## Symptom

A configuration named `out/previous/findings` as its saved findings, which is normally refused. After one failed start,
the same command reran another report's findings and passed. A mistyped `--baseline` had the same effect on the corrected command.

## Cause

The refusal applied only while `out` had a finished report. A failed command moves that report without knowing its inputs.
The [first fix](failed-start-replaces-baseline-in-previous.md) guessed one input from the arguments, which cannot cover a configuration or a typing error.

## Fix

These two directories are always refused as inputs, so no earlier command can turn the refusal into a pass.
