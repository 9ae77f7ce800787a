# With slow snapshots, a replaced node never catches up while writes continue

- State: fixed
- Found by: an independent model tester
- Test: `StalledLeaderTest.emptiedNodeCatchesUpWhileEveryStateMachineStallsRepeatedly`, `resourceThatIsSlowOnAllNodesMovesLeadershipOncePerNode`

## Symptom

Snapshots took 8 s on every node. Two nodes passed the leadership back and forth, and the emptied third stayed lost until the load ended.

## Cause

The server's leader transferred its leadership whenever it had waited three election timeouts for a snapshot, although its successor was as slow.
Each new term discarded the third node's partial snapshot. The library's rule for a blocked state machine had no back-off either.

## Fix

The server's rule is deleted. The library's [one rule](../stalled-leaders.md) doubles its timeout with each transfer.
