# Soaks of the life-cycle, size and thread faults

Each feature had passed a few thousand runs. Their false alarms came at about one in 100,000, so only large soaks showed them.
The soak mixes default runs (39), runs with a rollback (60), with a lost disk (6) and of full size (1).

| Alarm | Wrong side | State |
|---|---|---|
| No leader: a lost voter had the newest log, and its peers needed its vote in a voter set of two | Library | Fixed: it may campaign |
| `resource-leak`, twice in 735,000 runs: deletions were still queued | Checker | Fixed |
| `no-progress` after a burst of 70,000 unsaved entries on a slow disk | Checker | The bound counts the longest log |
| The same, twice in 1,603,343 runs at 2ad3fae | Checker | My first fix was too narrow: it counted no round trips, and no entries of a node that is down. The bound now counts the scenario's bursts |

Open at 2ad3fae; see [the open cases](#the-open-cases) and [the missing kinds](missing-kinds.md):

- `examples/nightly.yaml --runs 200000 --seed 20270351` has one violation among its first 107,866 runs. The machine was released
  before the report, so its rule is unknown.
- With seed 20270352, runs 135,224 and 159,409 are inconclusive: an addressed fault of a guided run was not injected.
- Three runs of one guided family are inconclusive: a probe's violation did not show in the whole cluster, after 2,100,000 events.
- One run had not ended after 91 s.
- `entry-above-batch-limit-never-sent` makes runs so slow that its campaign ends undecided. `empty-snapshot-keeps-previous-state`
  needs a snapshot of zero bytes, and `snapshot-remainder-overflows-int` one above 2 GiB; the default campaign has neither.

## Blind misses fixed by kind

The blind score on `mutants/reported` was 19 of 30. Three kinds had no owner among the planned faults:

| Kind | Cause | Change |
|---|---|---|
| An error in a later read of a recovery | Only a role's first read had the same address on every JDK | A short stack walk finds unbuffered reads. Found in 1 of 3 seeds; in 3 of 3, within 35 runs, once each read's number became part of its site |
| An exception from the state machine | No such fault | `fail_state_machine`; found in the first run |
| A message storm without progress | The run's event limit came before the liveness bound, so it was inconclusive | A storm ends the wait like a timeout |

## The open cases

| Case | Cause | Change |
|---|---|---|
| The violation of seed 20270351 | The stall after a burst. The campaign passed 110,000 runs with the longer bound; of its 31 longest runs, one fails on 2ad3fae | None |
| A guided run misses its fault | Found by reading, and shown with two scripts: a chunk's transmission time and the timeouts followed the operations of all steps, so replacing later steps changed the earlier trace | `StartedSteps`. Seed 20270352 then passed 200,000 runs |
| A probe's violation does not show in the cluster | Inferred, not reproduced: a probe had no allowance for bursts, and the cluster had | One bound for both |
| Two stalls in 72,000 nightly runs, after focused runs were added | A focused run reconfigured its chunk size and was then enlarged, so 20 MB travelled in 1 KiB chunks. The bound knew only the initial size, in scripts too | The bound uses the smallest size so far. Enlargement looks at the steps, not at the setting that usually generates them |
| One inconclusive run in the next 500,000 | The probe again, reproduced this time: 60,001 ordinary writes left 39,706 files. Counting only bursts was my second fix of a case and not of its kind | A probe's bound counts all operations |
| A script with a bandwidth and smaller chunks stalls; found by a second reader | Each chunk was charged the initial size | It is charged the smallest |

## One bound for all operations

Run 167,529 of a default soak was a false alarm. A follower lacked 5,400 ordinary writes, and the settings allowed one entry a round trip
of 16 ms. It was still advancing when the 71 s ended. The cluster's bound counted only bursts, on the guess that other writes had been replicated
while their step waited; an isolated node refutes that. The probe's bound already counted all operations, so both now use that one.

## Two tests that failed by chance

- `strace` writes `???(` for a thread that the JVM's exit kills on entry to a call, in about one of ten processes. The check of real writes took that line for a write.
- Each coordinator saves its own rate, which is 0 at its first sample, so a page could lose its estimate of the time left. It now falls back to the mean rate.

Reading the fleet tests also showed that two launchers could choose one port while its process was not yet listening. No failure was traced to that.
