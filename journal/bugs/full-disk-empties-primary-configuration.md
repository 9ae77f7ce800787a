# A briefly full disk emptied the primary's `postgresql.conf`

- State: fixed
- Found by: an independent model tester who tried faults from public reports
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The synchronous standby failed while the primary's disk was full. Commits did not resume when there was space again, and after a reload they needed no standby.

## Cause

Patroni named one synchronous standby, rewrote the file in place for each change, and did not repeat a failed write.

## Fix

Patroni's synchronous mode is off. The server's command line lists both other members, and PostgreSQL waits for the first that streams.
The election compares logs, so it never needed Patroni's record of the synchronous member. A silent standby delays commits for `wal_sender_timeout`, 15 seconds.
