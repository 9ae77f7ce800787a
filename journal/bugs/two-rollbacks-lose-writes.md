# Two old disks of five lost a write

- State: fixed
- Found by: a documented limit, which an independent model tester reproduced
- Test: `LostVoterTest.twoRolledBackVotersOfFiveElectNoLeaderThatLacksCommittedEntry`, `RollbackSearchTest`

## Symptom

Two of the three holders of a write restarted on backups while the third was cut off. The write was lost.

## Cause

The larger quorum shared only two voters with a majority, which tolerates one rollback.

## Fix

The larger quorum has 2 × minority + 1 voters, and at least a majority. The protocol search finds the loss with the old size. With
the new size it finds none in the 2,735,208 states of `5,1,2,1,1,0,2,0`, which is too large for each test run.

The cost is availability whenever no confirmed majority is up, as at the first start or after a power loss of all nodes. Five
voters then need all five, six need five, and seven need all seven. With one machine dead, the operator must trust the other
disks. Every new quorum is also an old one, so a rolling upgrade is safe.

The tester's script waits for the election that lost the write. Its four voters now wait for the fifth, and the write survives.
