# A torn copy that `cp` restored over the old files was started

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

After `cp -r` over a standby, or `cp -a` over an only member, the store served 0 of 100 rows. A clean copy with new times was refused.

## Cause

The [fix for `chown`](intact-directory-discarded-after-chown.md) stopped looking at `PG_VERSION`, and let an only member accept what looked like `chown -R`.
The search for restored tables also ran on clean copies.

## Fix

The identity includes the modification time of `PG_VERSION`, and the search runs only if the control file looks untouched.
No file time tells `cp -a` from `chown -R`, so an only member refuses both. That costs a manual step after a crash if `chown -R` ran since the last checkpoint.
