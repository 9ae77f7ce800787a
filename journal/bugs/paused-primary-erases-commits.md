# A paused store primary took the lock again, and erased commits

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The primary was paused, a standby took over and committed, and the successor restarted. The old primary resumed while the lock was free.
Both other members rewound to its timeline, and 20 of 20 acknowledged commits were gone from all disks.

## Cause

The election guarded only promotions. A server that still runs as a primary needs none, and Patroni lets it create a missing leader key,
both in its leader race and when it renews the key.

## Fix

`patroni_main.py` removes Patroni's ability to create the key after the bootstrap, so only `monitor-member` does, for the election's winner.
`run-patroni` restarts that monitor if it ends. Each expiry of the lock costs a failover.

Replacing `_do_attempt_to_acquire_leader` covers Patroni 3.0.2. The source of later releases has a third path, which the first plan missed:
the v3 driver renews with a transaction whose failure branch creates the key. That branch is removed too. No later release was available to run.
Reads through the v2 API go to a quorum, because a stale key would also make a standby rewind.

A monitor that kills a stale primary was rejected: it races with Patroni after the resume.
