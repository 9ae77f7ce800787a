# A flush that nobody waits for saved later writes, and ended when a property was read

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `flushDuringPause`, `DatabaseFaultTest.aFlushIsNotDurableOnceItIsNoLongerPending`

## Symptom

Two faulty state machines passed. One wrote its last batch after the request. The other polled `mem-table-flush-pending`, which RocksDB clears when the flush starts.

## Cause

A request only recorded its families, and any read of three properties completed it.

## Fix

`FlushQueue` freezes the memtable and switches the WAL at the request. A flush is pending, running or finished. After a property has answered above 0, the next read advances it by one state,
so every sequence of answers is one that the real engine can give, in whatever order a caller polls.

Leaving the earlier WAL unsynced until the flush let a power loss leave a hole between two WALs. RocksDB can do that too, but no caller can repair it, so the next write to the WAL syncs the earlier one.
