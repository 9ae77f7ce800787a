# A killed thread made a run an error

- State: fixed
- Found by: a campaign on SOFAJRaft, in 1 of 869 runs
- Test: `NodeThreadsTest.escapeOfAThreadThatCaughtItsKillIsIgnored`

## Symptom

The error named a RocksDB object of another process.

## Cause

A class that is not rewritten can catch the signal that unwinds a dead node's thread. The thread then went on to call RocksDB,
under the temporary run state of the unwinding, which has no native objects. That escape outlived the temporary state.

## Fix

An escape during the unwinding is forgotten with the rest of that state.
