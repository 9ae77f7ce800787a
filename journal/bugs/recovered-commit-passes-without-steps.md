# Without `step`, a recovery could treat an uncommitted entry as committed

- State: fixed
- Found by: an independent model tester
- Test: `LeadershipEndTest.rejectsARecoveredCommitThatNoLeaderMade`

## Symptom

A leader appends an entry that no peer gets, and crashes. Its recovery applies the whole log, and the trace passes.

## Cause

The end of a leadership bounded only the commits of serving nodes.

## Fix

It also bounds a recovered commit index, snapshot and state. A first attempt exempted every node with an old gap or a disk that
was ever replaced; `RuleInvarianceTest` showed that this turned the rule off in a trace without its head.
