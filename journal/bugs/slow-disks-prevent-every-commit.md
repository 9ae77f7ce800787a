# A replicated ledger acknowledges nothing while all disks are slow

- State: fixed
- Found by: a test that slows each resource on all replicas
- Test: `SlowReplicasTest`

## Symptom

With a log or tables that took over 10 s for a commit or a query on every replica, no upload was ever acknowledged. Each attempt could still commit later.

## Cause

Every request to the Raft node had a timeout of 10 s.

## Fix

`RequestTimeout` is twice the duration of the last request of its kind that succeeded, even too late, between 10 and 40 s. A timeout sets it back, so a blocked disk does not prolong it.
The upper bound stays below the 60 s after which a coordinator takes a cycle without progress for a hang, and exits.

## Cost

After a slow period, one request to a blocked ledger fails after up to 40 s instead of 10.
