# An exception's stack has the frames of the simulated disk

- State: fixed
- Found by: an independent model tester
- Test: `ThreadStackTest`, with `readMissingFile` and `hashKey`

## Symptom

One of 20 scenarios of `ratis-grpc` had another trace digest after a change that only moved two lines of `SimulatedProvider`.
A follower had sent a serialized `NoSuchFileException`, whose frames held those line numbers.

## Cause

`PortableStackTraces` hid only six packages of the sandbox. The frames of the disk, the simulator, RocksDB and the other replacements stayed visible.
Those of `KeyHasher` also depend on the earlier keys of a table, which runs may share.

## Fix

It hides the packages of the checker that a target can call. An exception of the disk starts with the placeholder for the JDK.
A message that carries such an exception is shorter, so its trace differs from that of an earlier build.
