# A short `--time-limit`, included files and the canary missed the deadline

- State: fixed
- Found by: a review of the documented limits
- Test: `TaskDeadlineTest`, `VerdictDeadlineIT.anIncludedFileAndACanaryThatOutlastTheDeadlineAreNoPass`, `VerdictDeadlineIT.includedFilesAndTheCanaryStartAtHalfOfTheLimit`

## Symptom

A verdict is due two minutes after the limit. A limit below four minutes could take 5.5 minutes.
Included files, the canary and a night's samples of changed code could take any time.

## Cause

`TaskDeadline` raised a short limit to four minutes, and exempted those tasks and each task that started late. The samples ran before the campaign's clock started.

## Fix

Every limit has [the same deadline](../verdict-deadline.md), and in one process no task is exempt. Included files and the canary start at half of an open-ended limit.
The samples end at a tenth of the limit, and count towards it in one process.

The cost: after a short limit, a legal run of over a minute is an error. An included file that needs more than half of the limit is inconclusive.
