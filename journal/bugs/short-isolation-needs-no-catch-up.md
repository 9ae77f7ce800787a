# A short isolation of a server with sockets started no catch-up

- State: fixed
- Found by: a script for ZOOKEEPER-3642, whose install never started
- Test: `ConnectionResetsTest.halfOfTheIsolationsBreakTheConnections`

## Symptom

The generated steps that leave a node behind, for an install or a truncation, often tested neither.

## Cause

They isolate a node for a few writes. A TCP connection survives that, and delivers every byte when the partition heals.

## Fix

Half of the generated isolations also reset the connections of the isolated nodes.
