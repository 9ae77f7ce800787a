# SOFAJRaft is blamed under load for the adapter's small catch-up margin

- State: fixed
- Found by: generated runs of SOFAJRaft with `traffic.load_percent: 100`
- Test: `ProgressUnderLoadIT.sofaJraftRunsUnderLoadHaveTheDefaultCatchUpMargin`

## Symptom

In 3 of 121 runs, the voter change of `settle_under_load` did not commit.

## Cause

All three had `catchup_margin: 2`, so a new voter had to come within two entries of a leader that kept writing. One was repeated with the library's default of 1,000, and passed.

## Fix

The adapter's `getLoadSettings` requires the default. No such stall occurred in the next 162 runs.
