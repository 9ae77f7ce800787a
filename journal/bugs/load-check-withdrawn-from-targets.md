# The default campaign does not check MicroRaft or Ratis under load

- State: open
- Found by: a review of the journal
- Test: `MissedBugsIT.defaultCampaignChecksProgressUnderLoad`

## Symptom

No generated run on these targets has `settle_under_load`, so the default campaign misses MicroRaft's M12. SOFAJRaft and jgroups-raft do
not declare the capability either.

## Cause

`PROGRESS_UNDER_LOAD` was withdrawn after a stall of [MicroRaft](../microraft-triage.md) had exhausted a heap of 3 GB, and one of
[Ratis](../adapter-variety.md) had taken over three CPU minutes.

## Fix

None; the test is expected to fail. While [such runs have no bound](computation-escapes-work-budget.md), the capability would end
campaigns with an error. `traffic.load_percent` turns the check on. Kafka declares the capability.

With `traffic.load_percent: 100`, 442 random runs on MicroRaft took 303 CPU seconds, and none ended with an error. That is too few to
exclude the exhausted heap, which took about 2,000 runs.
