# An independent reading of ten Ratis findings

All verdicts are model-labelled, by a model that had written none of the code.

## Method

A default campaign of 5,000 runs on Ratis 3.3.1 (build 4a54a1ce223863c4) gave 103 findings. The sample is
`random.Random(20270108).sample(sorted(ids), 10)` in Python, drawn once. Each finding was replayed on that build with
`--log --trace-output`, and all ten gave their recorded trace digest. Each trace was read against the released sources and the adapter.

A finding is real if Ratis, used as its docs allow, has that history under faults that production can cause. It is a false alarm if
the history needs an artefact of Crashpoint, even when another history could reach the same defect.

## Verdicts

Eight findings are real, two are false alarms, and none is undecided. The ids that start with R are those of `docs/findings.md`.

| Finding | Verdict | Mechanism |
|---|---|---|
| `resource-leak-cda9ca0689` | real, R31 | A leader steps down during a transfer. `GrpcLogAppender.installSnapshot` abandons the iterator of `InstallSnapshotRequests`, which never closes its `FileChunkReader` |
| `wrong-snapshot-data-feb720322e` | **false alarm** | The adapter delivered chunks of gRPC calls that had ended |
| `mishandled-error-1720399981` | real, R18 | `SegmentedRaftLogWorker.asyncFlushOutStream` ignores a failed sync, and the segment is rolled. After a power loss it lacks its last entry, and recovery throws at the gap |
| `unsynced-write-6c8930c363` | real, R1 | `SnapshotManager.appendSnapshot` syncs the MD5 file and not the snapshot. A power loss 1.7 s after the install loses its contents |
| `unsynced-write-907ea8a805` | real, R5 | After a kill, `BufferedWriteChannel` reopens the segment with `forced` set, so the roll does not sync the last entry. A power loss then leaves a gap |
| `wrong-apply-6273d91802` | real, R41 (new) | With `REPLIED_INDEX`, `ReplyFlusher.start` raises the replied index to the leader's uncommitted first entry. `LeaderStateImpl.newAppendEntriesRequestProto` sends it as the commit index. C applies an entry that two of five voters hold, and a later leader commits another one there |
| `crash-window-8d709e4a80` | **false alarm** | The disk model evicted a block that a truncation had made dirty |
| `crash-window-74eda4e867` | real, R8 | An unsynced entry spans two sectors, and only the second is stored. `SegmentedRaftLogReader.verifyTerminator` treats that as corruption |
| `double-vote-b5ab7ffe18` | real, R12 | `LeaderElection` locks a wrapper, so `ServerState.initElection` runs in the middle of `RaftServerImpl.requestVote`. B sends A a granted vote with term 2, in which B has voted for itself |
| `no-progress-cf67a381b3` | real, R20 | `ServerImplUtils.effectiveCommitIndex` lets a heartbeat without a previous entry commit B's stale entry 0. `checkInconsistentAppendEntries` then rejects its replacement for ever |

Four real findings are narrower than their reports suggest:

- The leak lasts until the stream is garbage collected. On JDK 17, one collection closed all 50 abandoned streams of `Files.newInputStream`.
- `unsynced-write-907ea8a805` needs XFS; see the last row of the table of truncations below.
- `crash-window-74eda4e867` tears a 4 KiB page, which was not measured. Its report says so. An entry across two pages takes the same code path.
- In `double-vote-b5ab7ffe18`, the reply answers a request of term 1. The race and the message are real, but A does not count that vote in term 2.

## False alarm: messages after the end of a gRPC call

A connection was reset while the follower handled chunk 0 of a transfer, and the leader started a second transfer. Over a second later, the
adapter delivered chunk 1 of the first one. Ratis therefore rejected chunk 1 of the second one and failed that call. The adapter still delivered
its chunks 2 to 4, and Ratis published a file with a hole.

`SimulatedServerCall` ignored `request(n)`. In gRPC, a service requests the next message only after it has handled the last one.
The measurement used Ratis's shaded gRPC with Netty on the loopback interface. A client sent five messages while the handler of the first was blocked.

| Then | Messages delivered, in 20 of 20 trials |
|---|---|
| Nothing | All five |
| The client cancels the call | The first |
| The client shuts its channel down | The first |
| The service fails the call | The first |

The call now buffers each message until it is requested. Three of the four cases of `SimulatedServerCallTest` failed before that change, and the
finding's scenario now passes. Skipping every queued callback after the end would be shorter, but would also drop a message that gRPC has already dispatched.

R32 itself stands: its test needs only repeated and late requests, which the blocking transport has. `SimulatedClientCall` also ignores `request(n)`.
That side was neither measured nor changed.

## False alarm: a truncation after a failed sync

A sync of bytes 151 to 216 of a segment failed, and the node stopped. Its recovery read those bytes from the page cache and truncated the file to 216 bytes.
A process kill then evicted them, and the next recovery failed.

A truncation zeroes the rest of its last block, so that block is dirty again and is written before it is evicted. The measurement repeated the
calls on loop devices (Linux 7.3, default mount options), with the same result in three of three trials. The sync failed with `ENOSPC`, because the
block was a hole in an image on a full tmpfs.

| Calls after the write of bytes 151 to 216 | ext4 | XFS |
|---|---|---|
| Failed sync, remount | lost | lost |
| Failed sync, truncation to 216, remount | kept | kept |
| Rename, sync of a new file, power loss | lost | lost |
| Truncation to 216, rename, sync of a new file, power loss | kept | lost |

`InodeState.addTruncation` now adds an unsynced write of its last block, if that block holds discarded bytes. The finding's scenario then passes.
A power loss can still take those bytes, and a kill those of earlier blocks, so R28 stands.

## Wrong causes in reports

These do not change a verdict, and were not fixed with the false alarms.

| Finding | The report says | Actual cause |
|---|---|---|
| `mishandled-error-1720399981` | A failed sync of `snapshot.tmp` | The failed sync of the segment. `CrashTrials.findDiscardingSync` matches by path, and the segment was renamed |
| `unsynced-write-6c8930c363` | A write "by formatting or through a mapping" | A plain write, in a directory that was renamed later |
