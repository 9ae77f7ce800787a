# A sample of findings on Kafka and MicroRaft

Are the findings of a default campaign real? All verdicts are model-labelled, by a model that had written none of the code.

| Target | Findings in 5,000 runs | Read | Real | False alarm | Undecided |
|---|---|---|---|---|---|
| Kafka 4.4.0 | 32 | 10 | 8 | 0 | 2 |
| MicroRaft 0.9 | 14 | 10 | 10 | 0 | 0 |

The sample is Python's `random.Random(20270108).sample(sorted(ids), 10)`, drawn once for each target. Each finding was replayed
with `replay FILE --log --trace-output DIR` on the build that found it, and all 20 gave their recorded trace digest. The traces
were read against the released sources and the adapters. "Real" means that the library, used as its documentation allows, does
this under faults that production can cause. It says nothing about frequency. The bug ids are those of [findings](../docs/findings.md).

## Kafka

| Finding | Verdict | Bug | Mechanism |
|---|---|---|---|
| `mishandled-error-3c426c54e2` | real | K3 | `ENOSPC` on a producer snapshot in recovery. `LogLoader.recoverLog` catches the `IOException` and truncates the intact segment to 0 bytes |
| `node-failed-e5c16fb0b6` | real | K24, new | `FileRawSnapshotWriter.freeze` publishes a snapshot of 2,150,604,196 bytes. `KafkaRaftLog.readSnapshot` then throws in the constructor of `FileRecords` |
| `unsynced-write-15a94ffc89` | real | K2 | D is killed between a write and its sync. `KafkaRaftLog.createLog` does not sync, D's fetch acknowledges index 3, and a power loss empties the log |
| `wrong-apply-ef9e81c820` | real | K21 | B has committed index 7 and applies 8. After three records of 3.5 MB, `RecordsIterator` refills its buffer with `FileRecords.readInto`, which ignores the end of the slice |
| `unsynced-write-a4b3795887` | undecided | K6 | Bytes 5624 to 5631, the base offset of an unsynced batch, are lost. `LogSegment.recover` accepts offset 0, so `truncateToLatestSnapshot` discards the synced indexes 7 and 8 |
| `crash-window-4a20393e37` | real | K10 | C voted for itself in term 2, which A won. It then stores a snapshot without itself. `QuorumState.initialize` creates a `CandidateState`, which throws for a non-voter |
| `crash-window-4358b2ce5c` | real | K9 | `LocalLog.truncateFullyAndStartAt` renames segment 0 before the divergent segment 30. After a kill, `recoverSnapshots` rejects a log that starts beyond snapshot 14. Needs a segment roll in an uncommitted tail |
| `crash-window-966b8ba7e8` | real | K10 | As `4a20393e37`, with the removal in the log |
| `node-failed-63df9557c0` | real | K10 | A restarts as a candidate of term 4 with records of term 4. `handleVoteRequest` answers `INVALID_REQUEST`; A has meanwhile learned the leader, so `maybeHandleCommonResponse` throws |
| `crash-window-b30e3e7196` | undecided | K6 | Bytes 504 to 511, a base offset, are lost. The recovered log has the indexes 1 to 5, then 1 |

### The undecided findings

Kafka's part is certain: the checksum omits the base offset, and recovery does not check that offsets continue. The disk state
is not. Within one 4 KiB page, a later sector and the new file size must survive while an earlier sector does not. The `linux`
model allows that, but it has not been measured on ext4 or XFS. Both reports say so. The model is unchanged: only power
losses on real drives can decide.

### A wrong cause

`unsynced-write-a4b3795887` had the title "Missing fsync after the write". Kafka had synced everything that it acknowledged, and
the same run passes with `loss: all`. No sync prevents a torn write.

Attribution moves the crash back to the write, and tries the run's loss and the first 12 listed ones there. The parameter of
`torn-head:7` depends on the number of unsynced files, and the equivalent loss was not among the 12. The crash right after the
write therefore seemed safe.

`CrashTrials` now also tries every listed loss of the same kind. The finding becomes a crash window after the write; `KafkaIT`
checks that. Removing the limit was not tried, because it adds recoveries to every missing sync. A `random:N` loss can still hide
a torn write in this way; none is in the sample.

### The snapshot of 2 GiB

This first looked like a false alarm. The adapter declares no limit on snapshots, and it is the adapter that first opens this one,
to report its metadata. But Kafka makes the same call in `maybeClean`, once a minute, and in `latestSnapshot` at each start.
`LogDefectsTest` now shows both on real files. The snapshot API states no limit, and the writer enforces none.

## MicroRaft

| Finding | Verdict | Bug | Mechanism |
|---|---|---|---|
| `no-progress-bcac0caee3` | real | M5, then M6 | Snapshots at 2 and 3. `RaftLog.truncateLogEntriesUntil` moves the head back over a null slot, and `sendAppendEntriesRequest` throws for the new voter. Repeated elections then fill the log |
| `saved-entry-lost-3a62fc9d23` | real | M3 | `RaftState.logReplicationQuorumSize` lets C and D, 2 of 4, commit index 5. B, which had appended a fifth voter, wins with A and E |
| `crash-window-f1b733164c` | real | M1 | `installSnapshot` reverts D's uncommitted promotion and saves it as a learner, beside a snapshot in which it votes. The restoring constructor of `RaftState` promotes it before `modelFactory` is set |
| `crash-window-62ed21f8e9` | real | M1 | The same exception, after a kill between a joining voter's last chunk and its flush |
| `crash-window-33c7bdac58` | real | M2 | A kill between the two calls of `persistInitialState`. `RaftSqliteStore.getRestoredRaftState` rejects an endpoint without initial members |
| `crash-window-eede2123ad` | real | M1 | As `62ed21f8e9`, on the SQLite store, with the kill after the commit |
| `no-progress-a2ac8aec4b` | real | M6 | Indexes 56 to 70 fill a log of capacity 15, so `appendNewTermEntry` throws. B stays the leader with no entry of its term. Needs small settings |
| `two-leaders-1e7027e787` | real | M4 | C restarts with the voter set {D}. `RaftState.toCandidate` counts C's own vote, so `VoteResponseHandler` makes it the leader on D's rejection |
| `no-progress-6bf4114446` | real | M5 | Snapshots at 4 and 5. Every heartbeat throws on a null previous entry, and C gets nothing |
| `no-progress-e0f907fca0` | real | M5 | Snapshots at 28 and 30. `ReplicateTask` fails each future after the same exception. `OrderedFuture.complete` then throws, so each commit applies only one entry |

Eight of these ran on the adapter's model store. With `store: sqlite`, seven give the same violation. `62ed21f8e9` passes, because
SQLite discards the unflushed chunk; `eede2123ad` is the same bug on SQLite, one storage call later.
