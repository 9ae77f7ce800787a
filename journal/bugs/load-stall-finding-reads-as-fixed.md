# A stored stall under load read as fixed, although its run still stalled

- State: fixed
- Found by: an independent model tester
- Test: `LoadSettingsIT.stallOfAFindingFileIsInconclusive`, `BaselineIT.stallWithoutTheLoadSettingsIsNoFix`

## Symptom

A finding of release 0.3.0 has `catch_up_election_timeouts: 20`. On a library that still had the bug, `replay` printed `pass`, and
`check --baseline` reported it as `fixed`. A script with `random_faults` and such a setting passed too.

## Cause

The fix of `conflicting-load-setting-blames-library` made the stall an incomplete step. That decides the verdict only in a strict
script: not in a finding file, nor in a run with a random fault or a fault of the search.

## Fix

The stall is recorded for the run, and makes any run without a violation inconclusive. If any timing of a `no-progress`
finding stalls, the finding is `not-reproduced` and the campaign is incomplete. Each message names the setting.
A first attempt kept the finding in the baseline, but the campaign still passed.

With the fix reverted, both cases of the `BaselineIT` test fail: `replay` prints `pass`.
