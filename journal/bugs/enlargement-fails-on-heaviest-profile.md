# Enlargement tried only the heaviest profile

- State: fixed
- Found by: an independent tester
- Test: `NightIT.scalingSkipsAProfileThatCannotBeScaled`, `NightIT.scalingWithoutASuitableProfileIsAUsageError`

## Symptom

With `search.enlarged_percent`, a campaign ended in `error` because its heaviest profile had a snapshot interval, although another
profile could be enlarged.

## Cause

A task without a waiting small run looked for a suitable seed in that profile alone.

## Fix

Each seed is tried with every generated profile, and the run counts for the profile that was used. If the settings and steps of no
profile permit an enlargement, the file is refused before any run.
