# A campaign took the results of one with other inputs

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.theKeyCoversTheTimeLimitAndTheContentOfTheCanary`

## Symptom

A check with `--time-limit 500ms` used and deleted the resume log of a night. On a fleet, a check got the `pass` of a detached
campaign with a shorter limit, or with another canary jar at the same path.

## Cause

`CampaignInputs.computeKey`, which names the resume log and the submission, hashed neither.

## Fix

It also hashes the time limit, the canary's bytes, the library's system properties, which findings are saved ones, and which mutes
have expired. A canary that is a patch is therefore built before the first run. The key holds the whole limit, since the remaining
time would separate the two JVMs of `--fail-fast`. The priority changes no verdict, and is left out.
