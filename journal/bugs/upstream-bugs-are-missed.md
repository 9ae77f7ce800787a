# The default campaign was not shown to find four bugs that upstream has fixed

- State: open
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: none in CI; `benchmarks/version-pairs/score` needs about half a CPU hour for each release

## Symptom

The campaign missed 6 of 12 blind bugs, and 3 of 24 known ones. Three of those nine [lacked a schedule](races-lack-three-schedules.md), and two
[occur under another bug's signature](bugs-with-one-mechanism-share-a-finding.md). Four remain.

## Cause

Each was searched for about five CPU minutes, and the matching violations were replayed on a build with a model-written fix.

| Bug | Runs | Result |
|---|---|---|
| RATIS-2044 | 533 | Unanswered requests [are now reported](adapters-ignore-unanswered-requests.md). The two runs without an answered read also stall with the fix. It needs a preemption inside a read while its leader steps down |
| RATIS-2906 | 246 | The fix changes two violating runs, and neither passes. It needs an asynchronous flush and a power loss at the first entry |
| RATIS-2274 | 179 | The fix changes no stall. It needs a new voter that counts as caught up without the configuration, and then a quorum that needs its vote. Four scripts did not produce that |
| jgroups-raft #280 | 647 | The fix changes two stalls, and neither passes. The winner must leave the view between its election and the announcement. A script with a clean stop after the vote gave 40 stalls, none of which the fix changes |

## Fix

None yet. No missing kind of fault is known for them, and these campaigns were a fifth as long as those of the score. The check that RATIS-2274
needs [was off after a voter change](majority-unchecked-after-voter-change.md), and now runs.
