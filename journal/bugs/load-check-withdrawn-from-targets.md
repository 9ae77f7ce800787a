# The default campaign does not check Ratis under load

- State: open
- Found by: a review of the journal
- Test: `MissedBugsIT.defaultCampaignOmitsLoadOnRatisBecauseOfOpenBug`; for the other targets, `defaultCampaignChecksProgressUnderLoad` and `LoadThrottleTest`

## Symptom

No generated run on Ratis has `settle_under_load`, so a stall that needs continuous writes passes. The same held for MicroRaft, SOFAJRaft and jgroups-raft,
whose default campaigns missed M12, S23 and J26.

## Cause

`PROGRESS_UNDER_LOAD` was withdrawn after a stall of [MicroRaft](../microraft-triage.md) had exhausted a heap of 3 GB, and one of
[Ratis](../adapter-variety.md) had taken over three CPU minutes.

## Fix

`LoadThrottle` halves the rate of writes and snapshot requests for each 16 MiB by which the leader's disk has grown. MicroRaft declares the capability.

| `traffic.load_percent: 100` on MicroRaft, 4 minutes, 2 threads, 2,400 MiB | Runs | Out of memory | Largest heap after a full collection |
|---|---|---|---|
| No throttle | 761 | 4 | Full |
| A throttle by the bytes of captured snapshots | 1,083 | 0 | 474 MiB |
| A throttle by the growth of the disk; chosen | 750 | 0 | 437 MiB |

The first throttle was dropped, because it also slowed the load of a store that deletes its snapshots, and so could hide a stall with large ones.
Both report transfers that never succeed, which is M12.

Two changes of the store had failed before. `DeclaredStore.openJournal` held each journal twice, but removing the copy was not enough.
Compacting the journal from 32 MiB exhausted 3 GB too, with 20,510 disk extents and 11,755 unsynced writes. Captured crash points may have retained the replaced journals.

SOFAJRaft and jgroups-raft now declare it too, after two false alarms were fixed: [copies of one snapshot](copies-of-a-snapshot-count-as-installs.md) and
[a small catch-up margin](small-catch-up-margin-stalls-under-load.md). These generated runs had `traffic.load_percent: 100`, no crashes or I/O errors, and no probes.
Each stall was repeated with `settle` in place of the load. The labels are a model's, from the violations' messages.

| Target | Runs | Errors or inconclusive | Stalls that also occur without the load | Stalls only with it | The step's share of CPU time |
|---|---|---|---|---|---|
| SOFAJRaft | 551 | 0 | 27 | 144 repeat their installs: S23 | 49% |
| jgroups-raft | 632 | 0 | 64 | 12 reject appends: J26. 3 voter changes do not commit, and 3 runs elect no leader | 39% |

In an earlier sample, two such voter changes had followers that rejected every append, and three such elections followed a voter change, as in J21.

## Ratis

It was tried again, and stays off for its cost. Of 176 generated runs under load, 14 ended with a violation in that step, and five of those took 20 to 46 CPU seconds
on a busy machine, one of them in a cold JVM. [A whole night](../third-night.md#what-stands-in-the-way) had 75 runs of over 30 s, and [its slowest](slow-ratis-runs-outlast-the-deadline.md) already threaten the deadline.
One stall was traced to a server that had closed itself, as in R14. The others were not judged, and Ratis [does not promise](../ratis-grpc.md) this progress.
