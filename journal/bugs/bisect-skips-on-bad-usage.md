# `--bisect` skipped every commit on bad usage

- State: fixed
- Found by: an independent model tester
- Test: `BisectIT.badUsageAborts`

## Symptom

A misspelt target, or a file that is no finding, gave 125. `--snapshot-bytes` was ignored.

## Cause

Both were checked together with the build.

## Fix

The options, the file and the target's name are checked first, and give 128. A jar that is missing or does not load belongs to the
commit, and still gives 125.
