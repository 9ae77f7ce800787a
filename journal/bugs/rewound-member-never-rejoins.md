# A rewound store member never rejoined, and blocked every later election

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A former primary returned after its successor had written over 1 GB of log. It never became ready. After a restart of all
members, the store committed nothing.

## Cause

`pg_rewind` succeeds without the log that the server then has to replay. Until that replay ends, PostgreSQL refuses connections.
`monitor-member` needs one to decide on a clone, and the election needs one to read a position. The same state arises if the
primary stops right after a rewind.

## Fix

A rewound directory has the file `crashpoint.rewound` until its server accepts a connection. If it lacks log that no primary
offers, `run-patroni` moves it to `postgres.damaged`, and the member counts as empty. That loses nothing, since a rewind starts
only when both other members have the commits. A member that is cut off right after its rewind is cloned needlessly.

Cloning after every failover was rejected, because the store would lack its redundancy for as long as the copy takes.
