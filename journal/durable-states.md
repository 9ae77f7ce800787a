# State machines that are durable by themselves

## Problem

8 of 58 sampled public bug reports (model-labelled) need a state machine that is durable by itself. One of them,
apache/ignite-3#1263, was restated as a workload: each store has its own applied index, and a local snapshot is only a flush.
Release 0.4.0 answered it wrongly in both directions. Each campaign had one thread and at most 120 s.

| Workload | Result on 0.4.0 |
|---|---|
| Two stores, correct | False alarm after 5 runs |
| One store, whose flush does nothing | Missed: 4,006 runs passed |
| The same, but it refuses to restore its own snapshot | Found in the first run |
| One store, correct, with that refusal | False alarm after 568 runs: after a rollback, a peer returns the node's own snapshot |
| The same, without rollbacks | 3,337 runs passed |

So a workload cannot solve this itself. Only the harness knows whether the disk is still the one that was flushed.

## Which snapshot is local

| Option | Decision |
|---|---|
| The state refuses snapshots that carry its own id | Measured above: a false alarm |
| Any restore during a recovery is local | Rejected unbuilt. After a crash in an install, the recovery rightly restores a peer's snapshot |
| The harness writes a marker file at each flush | Rejected unbuilt. It would add crash points and syncs that the application does not have |
| The snapshot carries the id of the flushed disk, which changes at each replacement or rollback | Chosen. It needs no change to any adapter or library |

After a rollback, the node's snapshot from before the copy counts as a peer's, and may repair the state. A copy loses no more than a
process kill, so a plain restart shows the same bugs. The driver restores every snapshot that is ahead, and `WorkloadObligation` reports a local one, so a probe stays a function of its disk.

## Two checks

1. The library restores a local snapshot that is ahead of the state. The log and the state then have a gap.
2. The state opens below its last completed flush, whether or not the library has compacted yet.

The first alone misses a flush that does nothing, if `writeSnapshot` flushes as a side effect, as a RocksDB checkpoint does. The harness
cannot know at a capture whether a peer will need the bytes, so it always asks for them. The second check shows that bug at any crash between the two calls.

The second alone would blame a restore that first discards the old state, which is correct while the library holds the peer's snapshot.
So a restore suspends the second check until the next flush, and the first covers that interval.

Taking a peer's bytes from the reference instance would remove the side effect. It was rejected unbuilt: `writeSnapshot` would have no crash
points.

## A flush below the applied index

`raft` and SOFAJRaft always snapshot at the applied index, so on them a partial flush is a bug. Ratis lets `takeSnapshot` return a lower index.
One method that returns an index would therefore be wrong on two libraries, so `flushPrefix` is a second method, which only Ratis calls.

The harness's own state needs only its digest at that past index. The workload's bytes stay those of its applied index, since a snapshot
may already be ahead of the library's index. A prefix that has not advanced is replaced by a whole flush. Otherwise the checks of a bounded log and
of a requested snapshot would blame the library for a state that seldom flushes.

## Probes

A probe first compared nothing, because it has no reference instance. It needs none: it runs after its run, whose replay has every digest.
Each crash point carries that history and the flushed index. A recovery is cached as its observations, and judged again for each point.

A wrong guess: the last operation of a run seemed to go unchecked, since its comparison is a later event. A state that diverged only there
was found on `raft`, SOFAJRaft and Kafka without any change. The pending comparisons still run after the last step, so that a probe of a halted run has the whole history.

## Stores

A store is compared at the higher of its own index and the state's. A store that records only the commands that changed it is thus
correct, and one that lost a command below the state's index is not.

## Close

The state is closed just before the process exits, not when the library's stop completes. A library without `STOP_ENDS_WORK` may still
capture a snapshot in between, which would then lack the state. A call after the close ends the process.

## Writing a snapshot later

`captureState` returns what writes the bytes, and that runs when the library first reads the snapshot. No adapter changed.

Three libraries need the size first, and they push bytes while `restoreSnapshot` pulls, so the bytes must be spooled.

| Option | Decision |
|---|---|
| One array in the snapshot's header | The first design. It ends at 2 GiB |
| A file on the simulated disk | Rejected unbuilt. It is in the heap too, and adds crash points and errors that the application does not have |
| Chunks after the header, with one checksum | Chosen. A restore verifies them all before the state sees a byte |

For a directory of files, the example first had its own archive format, download directory and clean-up. Every team on RocksDB would repeat
that code, so `CheckpointState` moved it into the harness.

## Results

Each campaign ran once, on `raft`, on a shared machine.

| Workload | Result |
|---|---|
| The workload above with two stores, correct, declared durable | 433 runs passed |
| With one store or two, and a flush that omits the last | Found in the first run, in 8 and 6 CPU seconds |
| `examples/durable-workload`, corrected | 931 and 1,856 runs passed |
| The RocksDB example, corrected | 410 runs passed |
| The same with an empty `flushState`, so that only its checkpoint flushes; three seeds | Found in 2, 2 and 5 runs, in 7 CPU seconds each |
| The RocksDB example in `examples/retained-voter.yaml`, without second crashes | 20,319 runs passed, in 162 CPU seconds |
| The same with second crashes | 60,306 runs passed, in 692 CPU seconds |

The RocksDB example was believed correct, but [was not](bugs/rocksdb-example-loses-its-directory.md).
Its sweep was still incomplete after 40,230 runs while it left its deletions unsynced, because each of them added losses to every later crash point.

A script with crashes in a flush, in an install and after a snapshot ran with the RocksDB example on the other libraries, with a new seed each time.
On SOFAJRaft, 166 runs passed. On Ratis, 34 of 55 passed, and the others had two violations that the same script shows without a workload. None broke `wrong-workload-state`.

## Three stalls

These were seen with and without a workload. Each was reproduced, and its log compared with the library's known bugs. None is a false alarm.

| Stall | Replay | Bug |
|---|---|---|
| Ratis: "gap between entries 59 and 34" | A kill after an install has published its snapshot. The restarted log still ends at 34 | [R10](../examples/findings/ratis.md) |
| SOFAJRaft: vote requests are rejected | The new voter has no entry when the leader steps down, and ignores every pre-vote "as it is not in conf" | [S2](../examples/findings/sofajraft.md) |
| SOFAJRaft: appends are rejected | The follower has compacted its log. It rejects the probe of index 1 with `localPrevLogTerm=0`, 7,707 times | [S3](../examples/findings/sofajraft.md) |
