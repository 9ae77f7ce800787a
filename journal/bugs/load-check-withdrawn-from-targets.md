# The default campaign does not check MicroRaft or Ratis under load

- State: fixed
- Found by: a review of the journal
- Test: `MissedBugsIT.defaultCampaignChecksProgressUnderLoad`, `LoadThrottleTest`

## Symptom

No generated run on these targets has `settle_under_load`, so the default campaign misses MicroRaft's M12. SOFAJRaft and jgroups-raft do
not declare the capability either.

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

Ratis [does not promise](../ratis-grpc.md) progress under load, so it does not declare the capability. Neither do SOFAJRaft and jgroups-raft, which were not examined.
