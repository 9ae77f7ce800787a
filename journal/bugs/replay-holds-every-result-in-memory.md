# A restart held the result of every replayed command

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `ReplayMemoryTest`

## Symptom

With the protocol and apply executors on one thread, a node with 90,000 commands that each return 4 KiB exhausted a heap of 256 MiB at every restart.

## Cause

`Applier` queued all batches at once, and each kept copies of its results until the protocol executor ran.

## Fix

A batch keeps results only from the first pending proposal on. A replay and a follower keep none.
