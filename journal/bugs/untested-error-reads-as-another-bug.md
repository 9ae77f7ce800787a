# A mishandled I/O error counted as another bug if no trial could test it

- State: fixed
- Found by: a model's review of [the suffix for untested errors](finding-names-the-wrong-io-error.md)
- Test: `RenamedCodeIT.anUntestedErrorMayBeTheMishandledOne`

## Symptom

A rerun or `replay --bisect` took a run with `, after an I/O error` as unrelated to a `mishandled-error` finding, and the reverse.
A build could then read as fixed if its runs showed the bug only with the other signature. Twelve runs of the mutant `vote-write-error-ignored` show both kinds. No campaign has shown the false fix itself.

## Cause

A run's timing decides which of the two signatures it gets, and `FindingMatcher` took different kinds of cause as different bugs.

## Fix

Such a run is unknown, and so no pass, if it breaks the finding's rule or removes data by the same call.
