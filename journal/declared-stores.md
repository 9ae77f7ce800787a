# Crash points for a store in native code

## Problem

MicroRaft's core does no file I/O, and its one store is SQLite over JNI. The simulated disk sees no
call, so there was nothing to crash, fork or probe.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Write a file store for the library | It would test our store, and miss both bugs of the SQLite store (F1, M2) |
| SQLite on real files; roll back and reopen at a crash | An earlier prototype did this. A probe needs a fork of the disk, which would be a file copy, and the engine would need a second kind of crash point |
| A SQLite VFS over the simulated disk | Needs native code, and would test SQLite's recovery, not the library's |
| **Journal the calls on the simulated disk; replay them into a fresh store in memory** | Forks, probes, shrinking and fault addresses work unchanged |

## Only states that the store can reach

An append-only journal lets any prefix of unflushed calls survive, even a process kill keeps them
all. SQLite loses an open transaction in both cases. So a record carries a flush flag, and with
`TRANSACTION` recovery drops everything after the last flagged record. A crash between that record's
write and its sync may keep or lose the transaction, as a crash inside `COMMIT` may.

Recovery truncates the dropped tail and syncs. Otherwise a later life could write an identical record
over the damaged one, and revive the records behind it. `DeclaredStoreTest` repeats payloads for that reason.

Restoring from the SQLite store deletes rows and commits, so the restore is journaled as a call too.
The journal reaches fewer states than SQLite in two known ways: a restore is one transaction instead of
up to two, and a commit that changes no page still syncs.

## One file hides the call

With one file, every crash point was "write" or "sync" of one role, which tells the explorer nothing
and makes an address such as "the 41st write" break under shrinking. A file for each kind of call
would multiply the classes of lost writes without adding a state. Instead the journal names the role of
its next storage calls (`NodeEnvironment.setStorageRole`). M2's address is then
`role: initial-members, call: write, occurrence: 1`.

## Cost

A recovery replays the node's whole history. Small runs take 19 ms of CPU with the model store and
195 ms with SQLite. In a profile of the latter, 58% of samples were inside store calls, about
half of those in replay; preparing statements alone took 18%. That is the library's own code, so the default campaign gives
SQLite one run in eight.

The journal is not compacted: dropping a deleted chunk's record would also drop that call's side
effects in the real store. This failed once. MicroRaft cannot turn periodic snapshots off, and a
full-size run with a snapshot of 20 MB every 30 entries filled an 8 GB heap. The interval now grows
with the snapshot size, and 100 full-size runs fit in 2.6 GB.
