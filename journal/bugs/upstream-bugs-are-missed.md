# The default campaign was not shown to find four bugs that upstream has fixed

- State: open
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: `FocusedRunTest` checks that the situations are generated. No test detects the bugs; `benchmarks/version-pairs/score` needs about half a CPU hour for each release

## Symptom

The campaign missed 6 of 12 blind bugs, and 3 of 24 known ones. Three of those nine [lacked a schedule](races-lack-three-schedules.md), and two
[occur under another bug's signature](bugs-with-one-mechanism-share-a-finding.md). Four remain.

## Cause

| Bug | What its upstream fix shows that it needs | The generated kind |
|---|---|---|
| RATIS-2044 | A read that registers just after its leader has stepped down and failed the waiting reads | `HANDOVER`: requests arrive a few messages apart throughout a transfer |
| RATIS-2906 | An asynchronous flush, and a power loss after the first entry, or after one that replaced a flushed entry | A fault in a cluster's first election or entry; histories, which overwrite flushed entries |
| RATIS-2274 | A new voter that has answered once but has no entry, and then an election that needs its vote | `REPLACEMENT`: the new voter is cut off after a few messages, and then the leader fails |
| jgroups-raft #280 | The winner leaves the view while the coordinator's voting thread is suspended before its announcement | `FAILOVER`, now also repeated |

## Fix

The situations are generated. Each race was run as the only activity for 150 CPU seconds, and the matching violations were replayed with the upstream fix.

| Bug | Result |
|---|---|
| RATIS-2044 | Detected. 12 runs on 3.0.1, without storage faults, left a read unanswered. With the fix none does, and 9 pass. A default campaign has this activity in few runs, and was not measured |
| RATIS-2906 | Not run again. On 3.3.1 it shares its symptom with R19; R11 is its first half |
| RATIS-2274 | Not detected, because [the majority check was skipped](majority-with-new-voter-is-unchecked-below-log-level.md) if it needed the new voter. That check now runs; the bug was not scored again |
| jgroups-raft #280 | Not credited. The fix changes the thread schedule, so a replay that differs proves nothing |

## Why no test shows the misses

RATIS-2044, RATIS-2274 and #280 need Ratis 3.0.1, Ratis 3.1.1 and jgroups-raft 1.0.13, which the build does not bundle. RATIS-2906 is in the bundled release,
but a script already shows its first half, R11. What is open there is whether a whole campaign gives it a finding of its own, and that needs a build with upstream's fix as a control.
A campaign of a few seconds misses most bugs, so its miss would show nothing, and would persist after a fix.
