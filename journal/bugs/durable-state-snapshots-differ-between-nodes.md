# The harness writes a node's id into a durable state's snapshot

- State: fixed
- Found by: an independent model tester
- Test: `DurableWorkloadIT.passesSnapshotThatIsDownloadedFromSeveralNodes`

## Symptom

MicroRaft downloads one snapshot from several nodes. With a correct `DurableState` and chunks of 80 bytes, it got `wrong-snapshot-data` without any fault.

## Cause

The snapshot held the id of the disk that had been flushed, to tell a node's own snapshot from a peer's. So the parts from two nodes did not match.

## Fix

The obligation holds the highest index that was flushed on the disk. A restore at or below it shows the lost flush.
