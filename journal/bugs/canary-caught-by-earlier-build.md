# A bug of the earlier build caught any canary

- State: fixed
- Found by: an independent model tester
- Test: `CanaryIT.ignoresMutedFindingsAndTheBugsOfAnEarlierBuild`

## Symptom

With `--upgrade-from`, the correct library passed as a canary.

## Cause

Half of the canary's runs started on the earlier build, and any finding counted, even a muted one.

## Fix

The canary replaces each earlier build too, and muted findings do not count. Dropping the earlier builds was rejected, because a
profile with `cluster.upgrade_from` needs them.
