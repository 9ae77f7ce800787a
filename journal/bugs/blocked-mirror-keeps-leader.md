# A leader whose mirror of the tables was blocked kept leading for 60 s

- State: fixed
- Found by: an independent model tester of operations
- Test: `MirrorDatabaseTest`

## Symptom

With the leader's writes to `state/mirror.db` blocked, the fleet stopped for 62 s. With `state/ledger.db`, it served after 8 s.

## Cause

The mirror commits on its own thread, after the command has been applied. The next transaction waited for it and proposed nothing, so no executor of the Raft node stalled.

## Fix

The age of the mirror's pending commit, and of a background verification of pages, counts as a stall. The same fault now stops the fleet for 9 s.

A read that blocks inside a transaction is still ended only by the 60 s of the cycle watchdog. A timer on every statement would move the leadership during a long migration.
