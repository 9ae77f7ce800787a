# A campaign on the Netty of ZooKeeper 3.6.2 runs out of heap

- State: open
- Found by: a campaign on ZooKeeper 3.6.2
- Test: none

## Symptom

`benchmarks/version-pairs/run zookeeper 3.6.2` with a heap of 2 GB ends with an `OutOfMemoryError` while it shrinks its first findings.
After a full collection, the heap still held 713 incarnations and 609 of Netty's allocators.

## Cause

Unknown. The finalizer thread was idle. Probably a static field that all runs share refers to each incarnation's pool. The campaigns on 3.7.0
and 3.9.6 ended normally.

## Fix

None yet. `library: {use_netty: false}` should avoid it.
