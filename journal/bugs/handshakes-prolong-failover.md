# TLS handshakes prolong a failover on a machine without spare CPU

- State: open
- Found by: a benchmark
- Test: `HandshakeTest.runsEveryHandshakeAtOnceBecauseOfOpenBug` shows only the suspected cause. `benchmarks/fleet-load` shows the symptom beside other work that oversubscribes the cores four times

## Symptom

With 10,000 workers, a kill of the leader idled a worker for up to 174 s, at a load average of 120 to 180 on 32 cores. Nothing was lost, and the fleet recovered by itself.

## Cause

Probably the workers' handshakes, which delay other requests beyond their timeouts, so that those workers connect anew. The logs show tens of thousands of
timeouts a minute, and no further election. The load generator shared the cores, and its own handshakes cost more than the coordinators'.

## Fix

Partial. Workers now keep [a standby connection, and the connection of a request that timed out](../replicated-ledger.md). The figure above is from before both.
With both, 10,000 workers that connected at a load average of 155 still had 15,000 failed requests, and the run was ended before its first fault.
A coordinator could limit its concurrent handshakes, so that connected workers keep their answers.
