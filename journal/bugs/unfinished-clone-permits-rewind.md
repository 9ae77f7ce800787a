# An unfinished clone counted as a replica, and one lost disk lost the ledger

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A former primary was rewound while the third member cloned the new primary. That one then lost its disk, and no member had the ledger.

## Cause

`check-rewind` accepted any client that had streamed the primary's log. `pg_basebackup` is one from its first seconds.

## Fix

Only a standby with a member's name counts, as for a commit. The cost is that a rewind waits for the end of the clone.

A suspect standby still counts. It is replaced only once the other two can commit, so the store would otherwise wait for ever.
