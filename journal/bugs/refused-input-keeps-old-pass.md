# Refused input left the earlier `pass` in place

- State: fixed
- Found by: a code review
- Test: `OutputReuseIT.refusedInputArchivesTheReport`

## Symptom

After status 2, or a kill while jars were loaded, `summary.json` held the verdict of the campaign before.

## Cause

The report was archived only after every input had been read.

## Fix

It is archived once the configuration has named the inputs, and after a refusal or usage error. If the inputs are unknown, nothing is deleted.
The refusal to replace an input in `previous/` still moves nothing, and so does a [JVM that ends sooner](early-jvm-exit-keeps-old-pass.md).
