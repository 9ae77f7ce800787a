# A leader whose disk hangs stops applying, and stays the leader

- State: fixed
- Found by: an independent model tester
- Test: `StalledLeaderTest`

## Symptom

Two backlogs of writes after the leader's syncs began to hang, every request got 504, although two voters were healthy.

## Cause

The fix for [all-nodes-exhaust-heap-before-507](all-nodes-exhaust-heap-before-507.md) blocks the apply executor behind an unfinished snapshot.
The clients then waited, so the log never reached the size at which the library's leader steps down.

## Fix

A leader that has waited for three election timeouts transfers its leadership, and tries each other voter in turn.
It does so again if it is elected while it still waits. A snapshot that is merely that slow also costs an election.

[One rule](../stalled-leaders.md) has since replaced this one.
