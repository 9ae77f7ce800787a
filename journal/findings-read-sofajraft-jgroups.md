# A sample of SOFAJRaft and jgroups-raft findings

The question was whether the findings of a default campaign are bugs of the library. All verdicts are model-labelled, by a model
that wrote none of the checker.

## Method

Each target ran a default campaign of 5,000 runs. That gave 40 findings for SOFAJRaft 1.4.1 and 83 for jgroups-raft 1.1.6.
Ten of each were drawn once, with Python's `random.Random(20270108).sample(sorted(ids), 10)`.

Each was replayed with the build that found it, by `crashpoint replay FILE --log --trace-output DIR`. All 20 gave the recorded
trace digest. The traces were then read against the released sources and the adapters. Nothing was reproduced outside the simulator.

A finding is real if the library, used as its docs allow, does this under faults that production can cause.

| Target | Real | False alarm | Undecided | Real, but the report names a wrong cause |
|---|---|---|---|---|
| SOFAJRaft | 10 | 0 | 0 | 2 |
| jgroups-raft | 10 | 0 | 0 | 5 |

Ten findings cannot exclude a false alarm among the rest. The column "Bug" has the ids of [the list of bugs](../docs/findings.md).

## SOFAJRaft

| Finding | Verdict | Bug | Mechanism |
|---|---|---|---|
| `wrong-snapshot-data-774457dedb` | real | S7 | The last write of a download fails with `ENOSPC` inside `close`. `CopySession.onFinished` uses `closeQuietly`, so 16,384 of 20,000 bytes are published and loaded |
| `mishandled-error-9292946e81` | real | S12 | A repeated append of index 4 is queued behind the sync that fails. It has no new entries, so `LogManagerImpl.StableClosureEventHandler.onEvent` completes it with success |
| `crash-window-fb64c79967` | real | S1 | A kill between the two `deleteRange` calls of `RocksDBLogStorage.truncateSuffix` leaves the configuration of a deleted entry |
| `crash-window-6249dff62c` | real | S13, S16 | New terms cancel installs on a slow disk, and `snapshot_38` is left on disk without becoming the current snapshot. The next `LocalSnapshotStorage.close` deletes it file by file, and is killed. `init` keeps that directory and deletes the intact `snapshot_31` |
| `mishandled-error-6167ad0d58` | real | S8 | `FileInputStream` reports `EIO` as `FileNotFoundException`, which `LocalRaftMetaStorage.load` takes for a missing file. The node starts at term 0 |
| `mishandled-error-6f1e694245` | real | S8 | The same on an only voter, which then stores term 1 over term 2 |
| `mishandled-error-dfedf248a9` | real | S8 | The same with too many open files. It assumes that RocksDB, whose descriptors are not simulated, had just opened |
| `no-progress-ea07503d03` | real | S28 | After a leader change, both followers hold more uncommitted bytes than `maxLogsInMemoryBytes` (32 KiB). `NodeImpl.handleAppendEntriesRequest` answers `EBUSY`, so the new term's first entry never commits |
| `cannot-restart-a85769a899` | real | S29 | `NodeImpl.electSelf` waits for a slow sync without its lock. `handleVoteTimeout` steps down in the same term, and `becomeLeader` throws out of `init` |
| `false-claim-87e6cc6b73` | real | S22 | A follower applies index 19 from memory while its disk stalls. `LogManagerImpl.checkAndResolveConflict` acknowledges a repeated append at once, and a kill leaves the log at index 11 |

## jgroups-raft

| Finding | Verdict | Bug | Mechanism |
|---|---|---|---|
| `wrong-recovered-vote-8ecf9ef1cb` | real | J6, J17 | While one thread syncs term 2, `FileBasedLog.deleteAllEntriesStartingFrom` stores term 1. The cached term ends at 2, so no later append repairs the file |
| `mishandled-error-51b706ce04` | real | J17 | Two threads handle the vote requests of terms 13 and 14. `RaftState.setVotedFor` skips the write when the vote is already in memory. The vote of term 14 is sent with no write, and a kill follows |
| `crash-window-a71d0c4b52` | real | J6 | In term 15, `FileBasedLog.append` stores the term of the appended entries, 14 |
| `crash-window-9d4fc71dc0` | real | J3 | `Follower.handleInstallSnapshotRequest` is killed between `setSnapshot` and `reinitializeTo`. Recovery takes the snapshot's commands and voters to be those of index 0 |
| `false-claim-7ca510b366` | real | J6, J17 | A truncation stores term 1 while other threads sync terms up to 9. The node goes on to acknowledge entries in term 9 |
| `unsynced-rename-61e7702049` | real | J2 | `FileBasedLog.setSnapshot` renames an unsynced file over the snapshot. The power loss keeps the rename without the data, and `PersistentState.readFrom` fails on the first integer. The disk state is inferred; see below |
| `mishandled-error-2b8550a8c6` | real | J11 | `FileBasedLog.append` prints the exception of a failed sync, and index 3 is acknowledged |
| `crash-window-071d7abd09` | real | J6 | A truncation of the whole log stores term 0, which `LogEntryStorage.removeNew` returns. A kill precedes the next write of the term |
| `no-progress-6321fc33fa` | real | J5 | `LogEntryStorage.reinitializeTo` never writes entry 39. With `max_log_cache_size` 0, a documented value, B cannot read that entry and rejects index 40 for ever. This symptom needs no restart |
| `mishandled-error-a0e379a901` | real | J5 | The same at index 166. After a restart the log is empty |

## Wrong causes in reports

These findings are real, but their titles would send a maintainer to the wrong code. None was fixed as part of this reading.

| Finding | The report says | The trace shows |
|---|---|---|
| `mishandled-error-dfedf248a9` | A failed listing of the snapshots | The failed open of `raft_meta`, one call earlier |
| `no-progress-ea07503d03` | No node with the newest log campaigns | C leads term 5 and sends appends. The adapter claims leadership at `onLeaderStart`, which needs a commit, so `ReplicationDiagnosis` sees no leader |
| `mishandled-error-51b706ce04` | An I/O error on `metadata.raft` | No call fails during that vote |
| `crash-window-a71d0c4b52` | A kill after the rename of the log | The term was overwritten earlier, by an append |
| `unsynced-rename-61e7702049` | A lost rename | A kept rename with lost data |
| `no-progress-6321fc33fa` | An earlier exception on C | C leads by then, and B rejects its appends |
| `mishandled-error-a0e379a901` | An I/O error on a temporary file | The install at index 166 has no error. The earlier error only excuses the stall, which causes the restart |

### The list of lost effects ignores masks

`unsynced-rename-61e7702049` first looked like a false alarm. Its report lists the snapshot's rename as lost, and the previous snapshot
had already survived a power loss, so the node should have restarted.

The run has `sync-files` masks for `entries.raft` and `state_snapshot.raft`. The first keeps the deletion of `entries.raft`, and with
it the earlier rename of `6.tmp`, because the journal keeps a prefix. Nothing had synced the data of `6.tmp`. XFS leaves the same state
(row 10 of the [measured outcomes](disk-crash-models.md#outcomes-on-real-file-systems)).

The report lists what the loss would take without masks. `no-progress-6321fc33fa` shows this too: it lists A's snapshot as
0 bytes long, and A restores that snapshot intact.

## The patched jgroups-raft

A campaign of 3,000 runs on the [patched build](older-releases-and-hidden-bugs.md#the-patched-jgroups-raft) had one finding,
`no-progress-6bf4114446`, in 8 runs. One run was replayed, with the recorded digest.

B becomes the coordinator of a merged view without C. The build's debug output shows that B's `MERGE3` info sender and view checker
are stopped, so the views never merge again and the leader sends C nothing. That is the state of J32.

`MERGE3.down` stops both tasks at `TMP_VIEW`, and starts them only at `VIEW_CHANGE`. The trace does not show which event stopped them.
The stall is therefore explained, but its verdict is undecided: probably a bug of JGroups.
