# TLS handshakes prolong a failover on a machine without spare CPU

- State: fixed
- Found by: a benchmark
- Test: `HandshakeTest`, `ConnectionLimitIT`

## Symptom

With 10,000 workers, a kill of the leader idled a worker for up to 174 s, at a load average of 120 to 180 on 32 cores. Nothing was lost, and the fleet recovered by itself.

## Cause

Each timeout started another handshake, and every handshake had a thread of the server's pool, so they delayed other requests beyond their timeouts.
The load generator made it worse: it ran its own handshakes on the threads that served all its workers.

## Fix

Workers keep a standby connection, and the connection of a request that timed out. A coordinator runs handshakes on half as many threads as it has cores,
the newest first, and stops accepting before it runs out of file descriptors. See [the measurements](../replicated-ledger.md#a-queue-for-handshakes),
which also show that coordinators on shared cores still miss the goal of 5 s.
