# A fleet's late tasks had no deadline

- State: fixed
- Found by: the fix of [short time limits](short-time-limit-has-no-deadline.md)
- Test: `TaskDeadlineTest`, `VerdictDeadlineIT.runsThatStartAfterTheDeadlineAreErrorsWithTheirSeeds`

## Symptom

A verdict is due two minutes after the limit. On a fleet, it waited for each repeated run of a lost worker, and for each shrinking or confirmation that started over 100 s after the limit.
With one long run whose worker was killed 55 s after the limit, it came after 133 s.

## Cause

`TaskDeadline` exempted these tasks, so that a machine's failure changed no verdict.

## Fix

Every task has the deadline of one process. A lost worker's runs are repeated until 90 s after the limit, and each one that is left is an `error` with its seed.
The same case now ends after 109 s.

## Cost

A worker that is lost near the deadline can turn a pass, or a finding, into an error with a seed. [Two cases](lost-worker-delays-verdict-or-fails-unstarted-run.md) remain open.
