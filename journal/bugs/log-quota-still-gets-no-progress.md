# A log quota that one snapshot request did not free got `no-progress`

- State: fixed
- Found by: an independent model tester
- Test: `MissedBugsIT.acceptsQuotaThatCountsEntriesRetainedBehindASnapshot`

## Symptom

`legal/retained-log-quota` got `no-progress` with `retained_entries: 40`, or if it refused a snapshot request.

## Cause

[The earlier fix](log-quota-refusal-is-no-progress.md) requested one snapshot, and assumed that it removed the large entries.

## Fix

After the first refusals, the check writes past the target's `LogRetention`, and repeats its snapshot request until one is saved.
Only a leader that then refuses for another whole bound is compared with its successor. One that saves no such snapshot within the bound was not judged, which [hid a bug](default-retention-hides-refused-size.md).

The default campaign with the seed 5 still reports `pending-byte-count-leaks`, in 128 runs.
