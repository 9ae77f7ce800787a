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

With `traffic.load_percent: 100`, 442 random runs on MicroRaft ended without an error. But a campaign with the seed 90417 and 2 threads
exhausted a heap of 3 GB, after it had reported 24 runs. A heap histogram had 2.3 GB of byte arrays, and 128,000 records of journals being replayed.

`DeclaredStore.openJournal` held each journal twice. Removing the second copy was not enough: the same campaign exhausted the heap again.
The leader takes a snapshot in each of at least 300 election timeouts, and its journal keeps them all.

Compaction was tried and undone. From 32 MiB, and at each doubling, the adapter rewrote the journal without deleted chunks and renamed it
into place. It kept chunks that a restore had seen, that contradicted the log, or whose deletion a crash could roll back.
The same campaign exhausted 3 GB again, after 208 runs or more. A histogram had 2.5 GB of byte arrays, 20,510 disk extents and 11,755 unsynced
writes. Captured crash points may retain the replaced journals; no heap dump has confirmed that. Ratis was not tried again.

Ratis [does not promise](../ratis-grpc.md) progress under load.
