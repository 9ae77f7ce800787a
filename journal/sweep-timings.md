# A sweep whose run without a crash does not pass

## The problem

`check examples/retained-voter.yaml --target jgroups-raft --seed N` left a profile unswept with 10 of the seeds 1 to 30. A sweep had one
timing for each profile, and only a passing run lists all crash points.

## The causes

The causes are model-labelled, from `replay --log --trace-output` and the library's sources. None is a false alarm.

| Symptom | Seeds | What the trace shows | Wrong side |
|---|---|---|---|
| `elect: A` fails | 3, 8, 10, 18, 23, 24, 27 | `BaseElection.determineLeader` takes the first member of the view among equal logs. A is never the coordinator of a majority, so B and C take turns. Traced in two runs of other seeds with the same message | None: the library does not promise that message loss can elect a given member. The run is rightly inconclusive |
| No node campaigns | 12 | A loses its majority and steps down. C's views keep a majority and contain A, so C starts no election after the merge | The library: J19 |
| B does not answer appends | 11, 14 | With seed 11, B reaches term 107 in elections that fail, and A later leads term 105. B's `UNICAST3` acknowledges about 1,200 appends, and its `RAFT` answers none. Seed 14 has the same views and unanswered appends | The library: J25 |

A wrong guess: B's silence looked like a `UNICAST3` connection that the adapter's short timeouts had broken. A copy of the transport that
logged its headers showed the acknowledgements.

## The options

| Option | Result |
|---|---|
| Name `leader` instead of A in the example | Not built. It leaves the stalls, and changes every target's traces |
| Fix the order of the members' addresses in the adapter | Not built. It removes schedules, and does nothing for J19 |
| Replace a failed timing with the next | Not built. It drops the crashes that the failed run listed, which may find violations |
| Sweep what every failed timing lists | Not built. A profile that always fails would cost eight sweeps |
| Sweep what the first timing lists, and also the first timing that passes | Chosen. It only adds runs, and none if the first passes |

Every run keeps its verdict, so a sweep with an inconclusive run is still no pass. An error is not retried, since it is a failure of the checker.

With the seeds 1 to 100, the real planner and runs without a crash, and stubs for the crash runs, 28 seeds needed another timing.
Of the 334 runs without a crash, 34 did not pass. No profile needed more than three timings, and none was left unlisted.

## Delayed recoveries

All crashes of a profile shared one timing of the restart, so a library that acts during its recovery passed with most seeds. The deciding case
hid that with a `slow_down` step, which no other sweep had. A sweep now adds runs in which one call of the recovery takes three election timeouts.
Peers send meanwhile, the node's timers fire, and a client calls it.

| One run for each | Runs of the deciding case | CPU seconds |
|---|---|---|
| No delay | About 4,300 | Not measured |
| Call of each distinct sequence of calls and shape of the recovered state | 12,461 | 65 |
| First call of a kind and file role, of each distinct sequence of those and each history; chosen | 7,065 | 35 |

The test was `serves-before-recovery-finishes` on the deciding case without `slow_down` and without second crashes, with the seeds 1 to 8.
Release 0.4.0 found it with 2 seeds. The delays found it with all 8, in 31 to 172 runs each.

That key [was replaced](sweep-by-recovered-state.md), because it gave the third-party libraries tens of thousands of runs.
