# A campaign on the Netty of ZooKeeper 3.6.2 ran out of heap

- State: fixed
- Found by: a campaign on ZooKeeper 3.6.2
- Test: `KnownDependenciesTest.isolatesTheBootstrapOfNettyWithSimulatedSockets`

## Symptom

`benchmarks/version-pairs/run zookeeper 3.6.2` with a heap of 2 GB ended with an `OutOfMemoryError` while it shrank its first findings.
After a full collection, the heap still held 713 incarnations and 609 of Netty's allocators.

## Cause

Netty's package `bootstrap` was not isolated. In that release, the static field `Bootstrap.DEFAULT_RESOLVER` keeps the resolver group of the
first node that connects, so all nodes of all runs shared it. The group has a map with each event loop that has connected, and a killed node never
removes its entry. In a heap dump after six runs, that was the shortest path to all 18 incarnations.

## Fix

With simulated sockets, that package is isolated too. The same six runs now retain no incarnation, and the heap no longer grows by 5 MB a run.
The test checks only the isolation, because the build has no such release of Netty.
