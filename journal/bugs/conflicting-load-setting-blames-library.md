# A scripted `settle_under_load` blamed a library for a conflicting setting

- State: fixed
- Found by: a code review
- Test: `LoadSettingsIT.stallWithoutTheLoadSettingsIsNoViolation`

## Symptom

With `library: {catch_up_election_timeouts: 10}`, a script that adds a voter under load over a slow link gave the bundled library `no-progress`.

## Cause

A value of the file overrides `Target.getLoadSettings`, but the step still required the progress that the target claims only with those settings.

## Fix

If the step stalls while a running node has another value, the run is inconclusive, and the message names the setting. That covers `reconfigure` too.
Refusing the file was rejected: stored findings must open, and many other values pass.
