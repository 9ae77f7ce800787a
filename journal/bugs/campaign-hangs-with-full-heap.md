# A campaign with a full heap never ended

- State: fixed
- Found by: a campaign on [MicroRaft under load](load-check-withdrawn-from-targets.md)
- Test: `FailureStatusIT.anOutOfMemoryErrorOutsideARunEndsTheCampaign`

## Symptom

With `traffic.load_percent: 100`, the seed 90417 and a heap of 3 GB, `check` stayed alive after an `OutOfMemoryError` had ended its
`launcher-watchdog` thread. A second campaign printed no error within five minutes, and ignored SIGTERM.

## Cause

Nothing handled the death of a thread. If a task's thread failed while it reported an error, the campaign waited for that task indefinitely.
The parallel collector also ran hundreds of full collections in a row without reaching its overhead limit.

## Fix

An `OutOfMemoryError` that ends any thread prints a preallocated message and halts the JVM with status 3. The campaign then has no report,
and its temporary copies can remain. A run that catches the error still ends with an error result.

The launcher lowers the overhead limit to 80% of the time with less than 20% of the heap free. `FailureStatusIT.theCollectorHasLowerOverheadLimits`
reads both from the JVM. It does not measure their effect, which depends on the machine.

Lowering only the time limit still left about a minute of collections for each such run. A watchdog that caught the error and retried
was worse: a campaign then reached the overhead limit over 70 times before it ended.
