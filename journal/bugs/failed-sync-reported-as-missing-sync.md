# A failed sync was reported as a missing sync

- State: fixed
- Found by: an independent model tester
- Test: `StatedCauseIT.aFailedSyncIsNoMissingSync`

## Symptom

A finding said "Missing fsync after the write", although the next call was that sync. It shared its id with a real missing sync.

## Cause

A failed sync was explained as a power loss before it, without a trial that such a power loss breaks a rule.

## Fix

If none does, the cause is a crash window after the failed sync.
