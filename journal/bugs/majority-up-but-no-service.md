# Two of three voters wait after one of them restarts

- State: not a bug
- Found by: a documented limit, which an independent model tester reproduced
- Test: `RollbackTest.rolledBackVoterLetsNoDeposedLeaderCommitOrRead`

## Symptom

C is down, and B restarts on an intact disk. Leader A and B refuse requests until C returns.

## Cause

B is unconfirmed, and its confirmation needs a commit that does not depend on it.

## Fix

None exists while an unannounced old copy must be safe. In a second history, A was cut off, B and C committed writes in a later
term, C went down, and B returned on a copy from before that term. A and B have the same disks and receive the same messages in
both histories, and serving is wrong in the second.

A marker of a clean stop is copied with the disk. File metadata survives a volume snapshot. A lease would make safety depend on
clocks. The operator knows which history it is, and says so with `StartMode.TRUSTED`.

The tester's script expects service without that step. After `--trust-disk` on B alone, its two voters serve.
