# The checker's own writes filled a log quota, which got `no-progress`

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.acceptsOnlyVoterWithLogQuota`

## Symptom

`legal/retained-log-quota` got `no-progress` with values of 30 KB and a command of 48,000 bytes below its quota, with one voter or three.

## Cause

`LargeCommandCheck.compactLog` replaced the retained entries by writes of `traffic.value_bytes`, which count against the quota too.
The empty entry of the successor displaced one of them, so the command fitted.

## Fix

Those writes now have 37 bytes. The successor must accept 128 bytes more for each retained entry, up to the declared `maxCommandBytes`.
A faulty leader therefore passes if the library also has an undeclared limit within that margin.

A first attempt had a margin of one small command. One of 160 random scripts with sizes near the quota still failed; now none does.
