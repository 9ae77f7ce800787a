# Search tasks instead of rounds

## Problem

Release 0.2.0 kept 1,000 workers 18% busy. A round waited for its slowest run, rounds grew from 8 runs, and every coordinator and
the client folded every stored run on one thread.

## Options

| Design | Built | Why |
|---|---|---|
| Rounds with a lag by cost, and a slow lane | No | It fixes idleness only. A night would still store 0.45 TB or more (estimate) |
| Tasks from a fixed snapshot | Yes, with a run count | The digest is the same on any fleet, which is the best test of a failover |
| Tasks from the newest snapshot, recorded | Yes, with only a time limit | Nobody waits. Such a campaign has no fixed digest anyway |
| Generations of a configured width | No | The width would depend on the fleet's size |

Rounds (f044a943) against tasks (95fb8e2a), with nothing else changed: `benchmarks/detection --variants recovered-state --seeds 1
--cap 45 --jobs 30`, 66 mutants, seeds 901 to 903, alternately. The comparison was made after the change had landed, not before.

| Geometric mean | Rounds | Tasks |
|---|---|---|
| Runs to the first violation | 13.3, 8.8, 9.2 | 10.6, 11.7, 8.7 |
| Search CPU seconds | 8.8, 6.9, 7.0 | 5.6, 5.6, 7.0 |
| All CPU seconds | 22.6, 20.0, 21.2 | 19.2, 18.4, 22.5 |
| Found | 61, 61, 61 | 64, 62, 61 |

So detection is no slower. That is with the newest snapshot; detection with fixed snapshots was not compared.

## Decisions

- **A task is a count of runs, not a budget of events.** An event costs over ten times as much in Ratis as in `raft`. Under a time
  limit the merge derives the count from the measured CPU time, and the ledger records it.
- **The lag grows with the campaign:** 32 tasks, plus two for each merged one. A merge check has four dependent stages.
- **A task sends only keys that can still change the snapshot.** Counts saturate at 127, and a kind holds 16,384 keys, so summaries
  shrink as a night goes on. Ten minutes on 1,000 workers, with five merge checks, left a ledger of 277 MB.
- **Recovered states are counted from their 4,096 smallest hashes.** A task sends only hashes below the current bound. A HyperLogLog
  would cost kilobytes in every summary.
- **A local campaign passes objects, not bytes.** Starting the codec would add to every short campaign. Its resume log replays
  summaries through the same merge, so no state is stored.
- **Findings are taken in the order of stages.** Otherwise an included file and the main search would race for a signature's example.

## Wrong guesses

- Tasks as small as one run, for parallelism. A campaign of 40 runs then had no guided or enlarged run, since those follow a run of
  their own task. Fresh tasks now have at least 8 runs.
- A sweep's second crashes as tasks of one run. They took 20 ms and their round trips 170 ms, so 96 workers were 11% busy.
- Follow-ups of a fixed scenario beside generated profiles. Fresh tasks used up the run count first: 21 runs instead of 200.
- The first attempt at 1,000 workers never started, because a readiness loop in the test's own script did not end. It cost 87 core-hours.

## The nights

Ten minutes on 1,000 workers, with the faults of `benchmarks/RESULTS.md`.

| Commit | Runs | Busy | 200,000 full-size | Merge checks | Verdict |
|---|---|---|---|---|---|
| d3097eb2 | 21,056,551 | 96.5% | 80 s | 34 to 41 s | 8 stalls in 3 findings; see [rare stalls](rare-stalls.md) |
| a8efb70f | 21,190,997 | 97.5% | 83 s | 41 to 47 s | Pass |

1.8 million runs had passed before the first night, so only the full scale showed those stalls. A six-hour night has 40 times as many
runs again, and has not been run.

With `--runs 200000` and a power loss of the whole store, the first trial had merged 61,800 runs when its script stopped it after 150 s.
Its worker logs were not kept. The second, with the same faults and a longer timeout, ended after 125 s. The likely cost is that merges
wait in order for expired leases, and then for cold JVMs.

## Verdicts and the standby

A client used to read results through a statement that waited for the standby. The first version of tasks read the verdict with a plain
query, so it could report one that a failover then lost. A review of the changed fault tests found that. `findDurableCampaign` restores it.

## Open

- With a run count, workers wait while the store is down; only a series continues.
- The last merge replays every finding on one thread, for the report's evidence. That delays a verdict with many findings.
