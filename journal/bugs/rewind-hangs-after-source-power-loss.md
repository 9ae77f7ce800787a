# A power loss of the primary during a rewind stopped the store

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The primary lost power while another member rewound from it. With all three members back, no election ended in 180 s.

## Cause

A power loss closes no socket. `pg_rewind` only reads, so it waited for the kernel's keepalive of two hours, and the election waited for its member.
`pg_basebackup` has no timeout either.

## Fix

Each connection string that Patroni formats has keepalives. They detect a restarted source within 10 s, and an absent one within 60 s.
So a partition of a minute now ends a clone or a rewind, and the member clones anew.
A kill on loopback closes the socket, so the fix was confirmed with the tester's script, in network namespaces.
